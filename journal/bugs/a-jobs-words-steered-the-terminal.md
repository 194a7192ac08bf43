# A job's words steered the operator's terminal

**Found by** an independent tester of the operator's tools.

**How it showed.** A kernel threw an exception with escape sequences in its text. `status` and `release` printed them as they were.

**Cause.** Only `top` escaped what it printed, field by field.

**Fix.** The one function that prints a line escapes control characters, as `\uXXXX`, so that JSON keeps its meaning. Moving the cursor and `run`'s own output ask for the verbatim form.

**Test.** `test_a_jobs_words_do_not_steer_the_terminal`, in `tests/e2e/test_rights.py`.
