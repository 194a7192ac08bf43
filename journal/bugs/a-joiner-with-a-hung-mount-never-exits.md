# A node whose mount or memory failed before it joined never exited

**How it showed.** A new node's mount of JOB hung as it started, or it could not allocate memory. It neither joined nor exited, and so kept its machine.

**Cause.** A node waited without a limit for its first reads of JOB. It took a failed allocation for a ledger that is away, and rightly waits for a ledger.
The job has never heard of the node, so nobody else can name it.

**Fix.** The node judges itself. It exits with an error, and says why, if for 120 s of its start it reads nothing and hardly computes, or if every look
at JOB has failed or hung for that long. That is the job's `--release-within`, or ten failure timeouts if that is more. A missing ledger is still waited for.
A program's own `main()` may have good reason to wait, so there the node only says what it is waiting for.
Reading is judged by bytes as well as by blocks, which some file systems do not count. Without that, a node gave up in the midst of a long, slow read.

**Test.** `test_a_node_whose_mount_hangs_before_it_has_joined_gives_up`, `test_a_node_whose_mount_is_only_slow_does_not_give_up` and `test_a_main_that_waits_is_told_of_and_left_alone` in `tests/e2e/test_exits.py`,
and `Joiners.ANodeThatCannotReadTheJobGivesUp`.

**Cost.** If JOB is out for all for over two minutes, the nodes that were joining must be started again. Members stay.
