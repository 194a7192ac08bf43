# An output that served as a switch gave a wrong answer

**How it showed.** `main()` asked whether its output existed, and then made it. The answer bore on late supersteps, which the probe does not reach.
The job finished with another digest than the program gave by itself, and no warning.

**Cause.** `create` and every node run `main()`, so only the first found no file. Any question about an output passed, since a correct program that gives a new log a heading makes the same calls.

**Fix.** Every `main()` gets the first one's answers, and writes the heading to a draft: see [open files](../open-files.md).

**Limit.** After `run()` such a question gets the truth, which a rollback does not undo. The manual lists that among what no result may depend on.

**Tests.** `test_an_output_that_serves_as_a_switch_does_not_change_the_answer`, in `tests/e2e/test_file_gaps.py`; `test_main_finds_its_outputs_as_at_create`, in `test_open_files.py`.
