# A disk that hung took the nodes down one by one, through their own log

**How it showed.** JOB's disk was frozen for 50 s. The coordinator logged that a checkpoint was late, and was counted as lost. So were its two successors,
and the job went back to its start, though no node had failed.

**Cause.** Nodes of `run` and `add` log to a file in JOB. The thread that answers the other nodes wrote each line itself, and waited for the disk.

**Fix.** Lines go into a queue, and a thread of their own writes them. With a megabyte waiting, further lines are dropped, and the log later says how many. A node that exits waits
a second or two for its log, and no longer. The history, which has the program's output, does not go this way and drops nothing.

**Test.** `test_a_node_whose_log_hangs_works_and_exits` in `tests/e2e/test_watching.py`.

**Cost.** A node that is killed may take its last line or two with it.
