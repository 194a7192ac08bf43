# A resume fails an iteration that begins by renaming the last one's file

Found by an independent tester of the fixes.

**How it shows.** An iteration ends by writing `latest`, and the next begins by renaming or removing it. After a resume, or a release of the coordinator, the job fails for want of that file, and blames the program.

**Cause.** Going by the code, `Retries::removing` notes no removal of a file that the same turn has begun. But one turn spans the end of an iteration and the start of the next, and a successor runs only the second half again.

**Fix.** The top of an iteration now counts as the start of a call.

**Test.** `test_a_resumed_iteration_may_rename_the_last_ones_file`, in `tests/e2e/test_output_habits.py`.
