# Moving tiles takes the kernels' processor time, and nothing bounds that

**How it showed.** On nodes with no idle core, one superstep of a resize took 2 to 7 s longer than at rest, with no warning. It begins at about a GB moved for each core in one superstep, in a grow as in a shrink.

**Cause.** The threads that copy, hash and send tiles outrank the kernels, and only the link paces them. The time that they take is then counted as the kernels' own, which raises what the job allows itself.

**Still open.** An allowance for each superstep was tried in a draft. It about halved a grow's stall, but in a deep shrink on one core it made the job miss its deadline, so it was not kept.
The allowance would have to grow as the deadline nears, and there was no time for that. The cost is time alone. A core more than `--threads` on each node should lessen it.

**Test.** The first two tests of `tests/known/test_stalls.py`, which are expected to fail. They use a small `--stall-budget`, so that a fast machine shows it too.
