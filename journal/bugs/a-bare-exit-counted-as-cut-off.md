# A program that ended by `_exit` counted as cut off

Found by the developer of the guard for launch scripts.

**How it showed.** `run` said that the code after `run()` was cut off, and the launch script could not move the results. `quick_exit` did the same.

**Cause.** The stand-in for `_exit` that noted the end was weak, and the one in `crash.cpp` displaced it.

**Fix.** There is one stand-in, which notes the end, as does a handler for `quick_exit`.

**Test.** `test_a_program_that_ends_without_its_exit_handlers_frees_its_script`, in `tests/e2e/test_launch_scripts.py`.
