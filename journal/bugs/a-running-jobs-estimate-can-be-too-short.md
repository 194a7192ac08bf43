# A running job's estimate can be too short

**How it showed.** The simulator found it, at `0e2c0105`. With skewed costs, one node of 32 is released 0.2 s into a superstep. The estimate is 14.2 s, and
the release takes 20.4 s. The promise is 25%. The test's other 159 releases keep it.

**Cause.** A survivor that takes a costly tile is level with its owner after two, three or four supersteps, as the jitter has it. Six seeds of this scene took 11.8, 15.9, 15.9, 16.0, 20.4 and 20.4 s, with the same estimate.
At 1.6 s into the superstep they took 10.4 to 18.9 s.

**Wrong guess.** We called it a regression of [the fix for long kernels](a-killed-kernel-took-owner-and-keeper.md), and undid each half of that in vain. We had looked at only one seed, which that fix moved from three supersteps to four.

**Still open.** No one figure is within a quarter of both 11.8 and 20.4 s. The error is about one superstep, so it matters only to releases that are far from a deadline of 120 s.

**Larger misses have been measured,** and no test shows those: 47 s for 115 [on 256 machines](../256-machines.md), 84% among 1,000 processes, 53% with overlapping releases, and 37% with nodes of 2 GiB.
An estimate goes by the best link that the job has seen, which probably explains the first. It cannot foresee a later request.
An independent tester found that beside other users' TCP streams, which filled the links, releases took 3 to 18 times their estimates.

**Test.** `Estimate.IsAsGoodForOneLeaverEarlyInASuperstep/skew` in `tests/scale/estimate_test.cpp`, which is expected to fail.
