# A latch that matters only on another node can be missed

**How it showed.** It was found by reasoning. A loop has `if (!on && t > t0) on = true`, and a kernel reads `on` in one superstep, much later. A node that does not run the loop computes that superstep without it.
Likewise a kernel has `if (!bad && x > limit) bad = true`, and only the loop reads that, on another node.

**Cause.** The call that sets a latch looks exactly like one that builds a table or warns once, which are correct. So [only a reader can show it](../values-set-once.md).
Kernels are held against the loop's latch for two supersteps, and then only by samples. A kernel's latch does not travel at all, since its input is a tile.

**Still open.** A run alone finds the second kind at once, and check mode finds both. To compare every kernel call would close the first, and make every program that has a table in its loop ten times slower.
For the second, the bytes could travel to the loop's node. A copy there would have to show both that they change a decision, and that the decision does not set them itself.

**Test.** `test_a_latch_that_a_kernel_reads_once_and_much_later_is_missed` in `tests/e2e/test_hidden_state.py` is expected to fail.
