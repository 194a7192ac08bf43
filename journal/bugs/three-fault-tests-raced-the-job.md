# Three fault tests raced the job on a busy machine

**How it showed.** At a load of 300, three tests failed once each. A newcomer was cut off only after its commit, a rack's loss was recovered from memory, and a pause was to end at a time that had passed.

**Cause.** The tests were wrong. Each node has a session of its own, and Linux shares the processors between sessions, so a test can stand still for seconds while its nodes run on.
The tests made the newcomers' links while the clock was running. And they killed a rack node by node, so that the job could get over each death before the next.
Two hundred busy loops on the same three cores, in the session of the tests, brought the first and the last about again. A delay of three seconds after each signal did the other.

**Fix.** Links are made before the first newcomer starts, or the pause begins. A timer ends the pause. A newcomer is held while its cut is made. Nodes that are to die together are all stopped first.
No limit, workload or assertion has changed.

**Test.** `test_the_others_still_join`, `test_saves_within_a_rack_go_with_it` and `test_a_node_that_wakes_just_in_time_has_no_peer_evicted`.
