# On a node, a stale cache seemed fresh

**How it showed.** Found by a test of programs. `main()` used a cached table only if it was no older than the deck. One process passed over a stale one. A job took it, and finished with another answer.
Where the table counted from the first superstep, the correct program was refused.

**Cause.** Nodes read the job's copies of the inputs, and all of those had the time of `create`.

**Fix.** Each copy is given its original's time of modification. That is looked at again whenever the program is launched, since `cp -r` of a job loses the times.

**Cost.** One `stat` for each kept input at a launch. A cleaner of scratch space that goes by that time alone may take the copies for old; a node then reads the original, and is refused if that differs.
The times are only as fine as JOB's file system keeps them. A copy's inode and its other times are still its own.

**Test.** `test_a_stale_cache_is_stale_on_a_node_too`, in `tests/e2e/test_like_one_process.py`.
