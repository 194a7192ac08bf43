# A silent node on another machine cannot be told dead or alive

**How it showed.** Where locks do not hold between machines, `amend` or `run` takes a job for stopped if all its nodes are paused for longer than a failure timeout. They are then fenced off, and
the job goes on from its checkpoint and not from their save. Where locks do hold, a file server may keep the lock of a machine that lost its power, and a resume is refused until that runs out.

**Cause.** All that a command can see of such a node is a file in `JOB/runners` that has stopped changing, with or without a lock.

**Still open.** Without the lock, a paused node's file is the same as a dead one's. With it, a dead one's is the same as a paused one's. So each of the two tests below has a twin that shows the command the same
files and needs the opposite answer, and no rule that reads JOB can pass both. Refusing whenever in doubt would need an operator after every loss of a machine. The answer is never wrong, and no checkpoint is lost.
The refusal names the file to remove.

**Test.** `test_a_node_that_is_paused_where_locks_do_not_hold_is_not_taken_for_dead` and `test_the_lock_of_a_machine_that_lost_its_power_stops_no_resume` in `tests/e2e/test_one_writer.py`, both expected to fail.
