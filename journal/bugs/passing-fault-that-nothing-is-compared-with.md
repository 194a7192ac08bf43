# A fault that passes before anything is compared gives a wrong answer

**How it showed.** A node is wrong on one tile in one superstep, and right ever after. The job finishes with a wrong digest.

**Cause.** The spoilt tile is a valid input to the next superstep. Every later shadow and audit starts from it, and agrees. Checksums guard bytes on their way, not arithmetic.

**What remains.** No fix is possible at a bearable cost. To Bellows a kernel is any function, so the only way to know that a result is wrong is to compute it again.
Whoever repeats a share p of all kernels catches a single error with probability p. To catch each one, every kernel must run twice, and every tile must be on two nodes:
half the cluster, in a runtime whose purpose is to use what is spare. Cheaper checks, such as a conserved sum, need to know the physics, and a program can make those itself
with a reduction. What could be done was done: audits catch a fault that lasts, and a passing one that meets a move or an audit is never forgotten.
For a result that matters, run the job twice on other machines, and compare the digests. They are equal bit for bit, whatever the resizes.

**Test.** `test_a_second_run_shows_a_processors_error_that_no_audit_met`.

**Closed as a limit:** [line 1 of the contract](../../docs/limits.md#1-the-processor-computes-correctly). Running each kernel twice on its own node was weighed. It needs no second machine, but costs up to the kernels' whole time again, and misses a fault that lasts. A second job finds both kinds, and needs no code.
