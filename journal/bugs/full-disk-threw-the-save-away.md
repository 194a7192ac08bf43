# A full disk made a job exit with the only copies of its work

**How it showed.** The job's disk was full at its last superstep, or while it was stopping for a fault, or for three minutes under a program
that takes snapshots. No node failed. All the same, every node exited, and the job resumed from its last checkpoint, or from step 0.
One job of 77 s gave its result up after 1.1 s.

**Cause.** Each way of stopping had a time limit for the last write, after which it ended the job anyway. The limit at the end was meant
to be a tenth of the run, but was worked out from the length of the last superstep alone.

**Fix.** There is no time limit. Nodes that hold work which is not on disk stay, try again every few seconds, and warn. Only `bellows cancel` gives
the work up. Every ending passes through one function, which asserts that the disk has come as far as the save. A job that was stopping
only because its snapshots could not be written goes on, if the disk is mended while it waits.

**Test.** `FailingDisk.AJobWhoseDiskStaysAwayKeepsItsResult`, `Stops.OneForAFaultWaitsUntilItsSaveIsWritten`, `Stops.OneForSnapshotsLapsesIfTheDiskIsMendedFirst`,
and on real processes `test_a_job_whose_final_state_finds_no_room_waits`. The simulator and the fault tests no longer excuse such a stop.

**Cost.** Such a job holds its nodes idle until somebody mends the disk or cancels it. The record has a new field, `Halt.is_for_disk`.
