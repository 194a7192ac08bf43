# Moving tiles takes the kernels' processor time, and nothing bounds that

**How it showed.** On nodes with no idle core, one superstep of a resize took 2 to 7 s longer than at rest, with no warning. It begins at about a GB moved for each core in one superstep, in a grow as in a shrink.

**Cause.** The threads that copy, hash and send tiles outrank the kernels, and only the link paces them. The time that they take is then counted as the kernels' own, which raises what the job allows itself.

**Still open.** Commit `4afae933` gave transfers a share of each superstep, which a near deadline lifted. It held in the simulator. It was undone, because five tests of estimates and of newcomers' waits then failed,
and one grow on thin links had not ended after 148 s, where 75 to 97 s was usual. On real processes it was tried only on a crowded machine, where supersteps still stalled for up to 2.8 s.
The cost is time alone. A core more than `--threads` on each node should lessen it.

**Test.** The first two tests of `tests/known/test_stalls.py`, which are expected to fail. They use a small `--stall-budget`, so that a fast machine shows it too.
