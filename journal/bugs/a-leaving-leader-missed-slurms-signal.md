# A leader whose node had gone missed Slurm's signal

**How it showed.** Found by CI, under load. A new job's core was preempted as its node started, and no other was asked for.

**Cause.** Slurm signals the node before the batch script. The script looked for the signal once, when its node had gone, and then waited for a final status. A signal that came during that wait only kept it from asking for a replacement.

**Fix.** It heeds the signal throughout the wait, and once more at the end.

**Test.** `test_a_core_that_is_preempted_as_its_nodes_start_is_replaced` now also runs with the node signalled a second earlier. That was seen to fail without the fix. The logs of CI's run were not kept, so its cause is inferred.

**Wrong guess.** A grace time of 3 s does not show it: the script had left before any signal came.

**A second case.** An independent tester then found that a job which had made a superstep still went unreplaced, if its only node died just before the preemption. The script took such a core to have asked already. It now asks unless it has. `test_a_core_that_is_preempted_just_after_its_node_died_is_replaced` was seen to fail without that.
