# `run` said that no node was left, of a job that had ended well

**How it showed.** On a busy machine a short resume ended with "no node is left" and exit code 1, though the job had finished or been suspended. And a job whose processes were all killed just as it finished was afterwards said to have "finished at step 0", with the right digest.

**Cause.** `run` looks for the job's end, and then reads its events and asks its coordinator. If those took over 3 s, and the nodes ended the job and exited meanwhile, it gave up on the old look.
A coordinator that only winds up a finished job has run no superstep, and gave its own count.

**Fix.** `run` looks again before it gives up. Such a coordinator takes the step from the job's `finished` event, or its last checkpoint.

**Test.** The last two tests of `tests/e2e/test_watching.py`.
