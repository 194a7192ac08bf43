# A shell that waits, and then becomes a node, does not resume the job

**How it showed.** Found by reading the code, and then reproduced. `sh -c 'read x; exec bellows node JOB'` was launched, the job was suspended, and the shell was let go later. The node exited with 0, and the job stayed suspended.

**Cause.** A node that was launched before a user's `suspend` must not undo it, even if it was paused before its first instruction. So it goes by the age of its process, and `exec` keeps that. A script that has run any other program is known for one, and goes by the present.

**Still open.** Linux keeps no time of a process's last `exec`. So a shell that waited by itself looks just like one that was paused on its way to that `exec`, which `test_a_node_that_is_paused_at_its_launch...` rightly forbids to resume the job.
Of the two mistakes this one is the harmless one: nothing is lost, and any node that is started afresh resumes the job. Leave out `exec`, or run any program before it.

**Test.** `test_a_shell_that_waits_by_itself_may_become_the_node_that_resumes_a_job`, in `tests/e2e/test_exits.py`, is expected to fail.
