# A test's flipped bit struck an audit and not a save

**How it showed.** `test_a_flipped_bit_is_named_and_the_save_made_afresh` failed once on a busy machine. The job stopped, since two nodes had computed different results.

**Cause.** The test was wrong. Its program flipped a bit in the next tile that it hashed. The first save came so late that it met the first audit, in which this node was the judge. A specimen that is spoilt after its check gives another result, and the job was right to stop.

**Fix.** The bit spares a specimen that is being checked, and a kernel's own hashes. The assertions are unchanged. A first fix spared every copy that arrived, and a second reading found that weaker.

**A real bug behind it.** The bit could also strike the node's own specimen, after that was hashed. The node computed it again without looking at the hash, found a difference, and failed a sound job. It now checks the hash first, and skips a damaged one.
With the flip put off by up to 2 s at random, 7 runs of 40 failed before that, and none after. `test_a_flipped_bit_in_a_nodes_own_specimen_puts_no_job_in_doubt` aims at it.
