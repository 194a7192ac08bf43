# A program that checked its log was called impure

**How it showed.** A loop added a line to a log in each iteration, and stopped if that failed. Once the job had been resumed, it failed at its very end, "in doubt".
A kernel that checked its own printing was likewise said to depend on a file that it only took as a cue.

**Cause.** [Both](the-loop-kept-its-own-time.md) [checks](opened-only-inside-a-kernel.md) run the program in a confined copy of the process, where every write failed. So the copy took another course, and that counted as proof.

**Fix.** In the copy, all open files lead to `/dev/null`, and writes succeed. Any other call that could leave a trace ends the copy, which proves nothing.

**Test.** `test_a_loop_may_insist_that_its_log_is_written` and `test_a_file_that_changes_no_result_may_appear`, in `tests/e2e/test_one_computation.py`.
