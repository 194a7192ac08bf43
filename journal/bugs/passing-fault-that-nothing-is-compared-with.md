# A fault that passes before anything is compared gives a wrong answer

**How it showed.** A node is wrong on one tile in one superstep, and right ever after. The job finishes with a wrong digest.

**Cause.** The spoilt tile is a valid input to the next superstep. Every later shadow and audit starts from it, and agrees. Checksums guard bytes on their way, not arithmetic.

**Still open.** No fix is possible at a bearable cost. To Bellows a kernel is any function, so the only way to know that a result is wrong is to compute it again.
Whoever repeats a share p of all kernels catches a single error with probability p. To catch each one, every kernel must run twice, and every tile must be on two nodes:
half the cluster, in a runtime whose purpose is to use what is spare. Cheaper checks, such as a conserved sum, need to know the physics, and a program can make those itself
with a reduction. What could be done was done: audits catch a fault that lasts, and a passing one that meets a move or an audit is never forgotten.
For a result that matters, run the job twice on other machines, and compare the digests. They are equal bit for bit, whatever the resizes.

**Test.** `test_a_fault_that_passes_before_anything_is_compared_gives_no_wrong_answer`, which is expected to fail, and only with a wrong digest.
