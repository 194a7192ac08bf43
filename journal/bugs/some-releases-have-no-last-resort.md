# Without saves, or without the ledger, a release can be late

**How it showed.** A job with `--save-every 0` and supersteps of a minute held its leavers past 120 s. So did a job whose ledger was away, when leavers had both copies of a saved tile.

**Cause.** [The last resort](a-release-needed-supersteps.md) needs a save to go back to, and the ledger to decide it. [A leaver that exits by itself](leaver-outlived-its-deadline.md) needs neither decision nor ledger,
but does so only if a node that stays, or the disk, has each of its saved tiles.

**Still open.** The nodes stay on purpose, since losing work is worse than being late, and they say why. But both could be had: the tiles could be written to disk at a boundary,
and a checkpoint needs no ledger. There was no time to try either. If the scheduler then kills the leavers, the job goes back to its last checkpoint.
Keep saves on where nodes can be reclaimed, and give the ledger three members.

**Test.** `OpenBugs.AJobWithoutSavesGivesNodesBackThoughSuperstepsAreLong` and `OpenBugs.LeaversThatShareASaveGoOnTimeWithoutALedger`, which are expected to fail.
