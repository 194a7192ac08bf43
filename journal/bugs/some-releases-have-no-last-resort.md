# Without saves, or without the ledger, a release could be late

**How it showed.** A job with `--save-every 0` and supersteps of a minute held its leavers past 120 s. So did a job whose ledger was away, when leavers had both copies of a saved tile.

**Cause.** [The last resort](a-release-needed-supersteps.md) needed a save to go back to. [A leaver that exits by itself](leaver-outlived-its-deadline.md) needs no ledger, but the disk
must have each save that only leavers hold. The job did write its save, but went on making newer ones.

**Fix.** A job without saves now writes a checkpoint when a deadline is at risk, and may go back to one that is under three minutes old. Long supersteps are met by [the shortcut](slow-drain-ends-in-a-rollback.md).
While the ledger is away, and a deadline is within 40 s plus the time of a checkpoint, the job writes its save and makes no newer one. Once the deadline has passed, a save that is overdue goes ahead.
At first one did so before it too, and with long supersteps leavers then stayed until the ledger was back.

**Test.** `Ladder.AJobWithoutSaves...`, `Ladder.LeaversThatShareASaveGoOnTimeWithoutALedger` and `Ladder.SoDoTheyIfSuperstepsAreLong`, in `tests/scripted/ladder_test.cpp`.

**Cost.** Saves pause for that time. If no superstep ends in a job without saves, or neither the links nor the disk can take the tiles, leavers still stay, since to go would lose the work.
