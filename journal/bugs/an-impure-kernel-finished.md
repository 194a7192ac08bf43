# A kernel that called `rand()` finished, if no tile moved

**How it showed.** Two jobs of one program finished with different digests, and no warning.

**Cause.** The spot checks saw two runs on the same input differ, and let it pass on purpose, as a matter for shadows.

**Fix.** If the results change twice in up to ten runs, the job stops as impure. One change alone may be a node that fell sick at that moment, so it counts as a failed kernel, and a second node tries.
In a shadow the finding is held against that node, as any difference is: a faulty newcomer has done no harm. The copies are now aligned as real tiles are, since a library's sums can depend on that.

**Still open.** A kernel that is impure only in supersteps that no check samples is missed. One result says nothing of another, so every tile would have to be computed twice, as check mode does.
`rare-random` in `tests/e2e/test_slips.py` is expected to fail.

**Test.** `SpotChecks.CatchAnImpureKernel...`, and `random` in `tests/e2e/test_slips.py`.

**Cost.** A working node whose processor errs again and again within one check now stops the job, with its results in doubt.
