# An output that serves as a switch gives a wrong answer

**Still open.**

**How it shows.** `main()` asks whether its output exists, and then makes it. The answer bears on late supersteps, which the probe does not reach.
The job finishes with another digest than the program gives by itself, and no warning.

**Cause.** `create` and every node run `main()`, so only the first finds no file. [The rule for files](../files.md) lets any question about an output pass.

**What to do.** Let no result depend on whether an output exists. Use an argument or a global.

**Why it stands.** A correct program that gives a new log a heading makes the same calls.

**Test.** `test_an_output_that_serves_as_a_switch_does_not_change_the_answer`, in `tests/e2e/test_file_gaps.py`, is expected to fail.
