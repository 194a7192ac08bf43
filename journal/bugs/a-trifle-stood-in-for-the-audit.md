# A trifling superstep stood in for the audit of a wrong kernel

**How it showed.** One node of three erred in every call of the program's only kernel. If the loop also read a cell, or had a short phase, the job finished with a wrong digest in 10 of 15 runs.
Found by a test of the core.

**Cause.** Phases take turns to be audited, and so did the runtime's own phase for `loop.read`, which runs none of the program's code. And a long kernel's sample waits on disk for the job's end,
where it was deleted as soon as any other sample of that node had passed.

**Fix.** The reading of a cell is never a sample. A node has a file for each phase, and a sample that passes clears only its own phase, and those that have run only once, such as a set-up.

**Test.** `test_no_trifling_superstep_stands_in_for_a_wrong_kernel`.

**Cost.** For each node and each phase whose kernels take over 0.2 s: one tile in `JOB/audits`, and one kernel at the end, or at a suspension. The files have longer names. Older ones are still read.
