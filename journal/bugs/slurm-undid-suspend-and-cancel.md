# Under Slurm, a job that was suspended or cancelled ran on

**How it showed.** `bellows suspend` succeeded while part of a resumed core was still waiting. The part that ran asked for the rest again,
and resumed the job. A `cancel` at the moment that the core was complete was undone too.

**Cause.** Those commands cancelled what waited in the queue, and left no word for the scripts that ran.

**Fix.** `submit` makes the empty file `JOB/slurm/wanted`. `suspend`, `cancel` and an `scancel` of the whole core remove it, which needs no
room on the disk. Without it no script asks for anything, starts a node or resumes the job, and a leader that finds the job running suspends
it.

**Test.** `test_suspend_holds_while_the_core_gathers` and `test_cancel_holds_though_the_core_has_just_gathered` in
`tests/e2e/test_slurm.py`.

**Cost.** A new file in JOB. If `suspend` fails because the disk does, the leader goes on trying it.
