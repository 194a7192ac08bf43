# Leavers stayed for as long as a recovery waited for the ledger

**How it showed.** The ledger was away, and a node had died. Two leavers that had both copies of a tile stayed for 410 s.

**Cause.** Without a ledger, leavers go by their own clocks once the save is on disk. But a job that had decided to recover wrote nothing until the ledger had agreed.
And if the dead node was only silent, it was given a part of the checkpoint to write.

**Fix.** While a recovery waits for the ledger, the kept save is written. Its parts go to holders that answer.

**Test.** `Ladder.SoDoTheyIfAnotherNodeHasDied`, and `test_leavers_go_though_a_recovery_waits_for_it` in `tests/faults/test_ledger.py`.

**Cost.** One more checkpoint in such an outage.
