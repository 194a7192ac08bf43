# After a deep shrink, newcomers can wait three minutes if links are slow and a node crashes

**How it showed.** 14 nodes with supersteps of 18 s got 50 more, in dribs over 90 s, and one of the 14 crashed after 48 s. The links stood for 14 Gbit/s at full size, on which all the seeds need 48 s.
That and three supersteps make 110 s. In two runs on real processes the slowest newcomer waited 183 and 190 s, and the mean was 139 and 145 s. The simulator gives 157 s. No save was made in that time.

**Cause.** [Waves are planned again](../regrowing.md) for as long as nodes come, and on such links none gets far enough to be spared. So nothing commits before the last grant.
The last wave then took 101 s. In its four supersteps the seeds sent 492, 378, 125 and 45 MB, and in the last two a save sent 228 and 361 MB beside them.

**Still open.** It costs only time, and the job computes throughout.

**Test.** `test_newcomers_wait_for_the_wire_and_three_supersteps_though_a_node_crashes`, in `tests/known`, is expected to fail.
