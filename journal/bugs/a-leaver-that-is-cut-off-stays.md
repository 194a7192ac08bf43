# A leaver that is cut off can stay past its deadline

**How it showed.** Nodes were cut off from the rest and from the ledger, or left with a link of 20 kbit/s, and then had SIGTERM. They were still there after 135 s, and went
when the network was mended. Each logged that it stayed because the node with the other copy of a saved tile "does not answer", or "is leaving too". The history had no warning.

**Cause.** A leaver does not go with what may be the last copy of a save, and one that is cut off cannot learn otherwise. On the slow link the job had long made new copies and gone on without it.

**Still open.** No fix was tried. To such a leaver, a job that needs its copies looks the same as one that does not, and [to guess has lost work](cut-off-leaver-took-the-last-copy.md).
It could look in JOB for a newer checkpoint, where it can still read that. If the scheduler kills it, the job at worst goes back to its last checkpoint.

**Test.** `test_leavers_that_are_cut_off_with_both_copies_go_on_time` in `tests/known/test_breaches.py`, which is expected to fail.
