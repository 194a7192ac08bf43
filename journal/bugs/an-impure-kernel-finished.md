# A kernel that called `rand()` finished, if no tile moved

**How it showed.** Two jobs of one program finished with different digests, and no warning.

**Cause.** The spot checks saw two runs on the same input differ, and let it pass on purpose, as a matter for shadows.

**Fix.** If the results change twice in up to ten runs, the job stops as impure. One change alone may be a node that fell sick at that moment, so it counts as a failed kernel, and a second node tries.
In a shadow the finding is held against that node, as any difference is: a faulty newcomer has done no harm. The copies are now aligned as real tiles are, since a library's sums can depend on that.

Calls of `rand()`, `random()` and `drand48()` are counted, and a kernel that makes one is checked in that very superstep. So is a Fortran kernel that has moved the generator of `RANDOM_NUMBER` on.

**What that missed.** A kernel that was impure in another way, by a static variable say, and only in supersteps that no check sampled. A static variable is read with no call that could be counted.
One result says nothing of another, so every tile would have to be computed twice, and the two compared. That was tried on a 7-point stencil of 128³ cells, whose second run finds its tile in the cache: it took 35 to 65% longer.
A kernel that is bound by arithmetic takes twice its time. Check mode does it on request.

**Second fix.** [The variables are looked at after every call](../hidden-state.md), and a change has calls repeated in a copy of the process. Clocks, the heap and [a few other cases](../../docs/variables.md) stay under the contract.

**Test.** `SpotChecks.CatchAnImpureKernel...`, and `random`, `rare-random` and `rare-noise` in `tests/e2e/test_slips.py`. `test_a_fortran_kernel_that_seldom_draws...` is there too. For variables, `rare-static` there, and `tests/e2e/test_hidden_state.py`.

**Cost.** Two looks at that generator for each Fortran kernel. A working node whose processor errs again and again within one check now stops the job, with its results in doubt.
