# With long supersteps a drain ended in a rollback, where standing still would do

**How it showed.** Supersteps took 24 s, and four nodes of six were asked back. Their tiles could cross in a second, but they went only after 118 s, and the job went back to its last save.
So it was whenever a superstep on the nodes that stay took about a minute or more, or when supersteps had just grown several times dearer.

**Cause.** The survivors first replay the superstep under way, and then run a whole one at the new size to check their tiles. The job stood still for a deadline only when
they had fallen far behind, and never because those supersteps were long.

**Fix.** A drain that looks like being late takes a *shortcut*, while 40 s are still in hand. The job stands at the next boundary, the moving tiles are copied afresh there if that is quicker than replay,
and the drain commits without the superstep that would check them. Their bytes are still checked as they cross. [Leavers and newcomers are still compared](shortcut-let-wrong-nodes-through.md), as far as time allows.
Of 2,000 simulated shrinks with supersteps of 2 to 50 s, none was late, and 2 of the 1,493 without a fault still rolled back. Their supersteps took a minute even before the shrink.

**Test.** `Ladder`, in `tests/scripted/ladder_test.cpp`, and `test_a_drain_that_has_no_time_for_another_superstep_takes_the_shortcut`.

**Cost.** One announced stall. After a shortcut, a wrong node or an impure kernel is left to the audits and spot checks, as after a recovery. There are two new fields in messages.
