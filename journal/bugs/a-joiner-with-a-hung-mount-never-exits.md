# A node whose mount or memory fails before it joins never exits by itself

**How it showed.** A new node's mount of JOB hung as it started, or it could not allocate memory. It neither joined nor exited, and so kept its machine.

**Cause.** A node waits without a limit for its first reads of JOB. It takes a failed allocation for a ledger that is away, and rightly waits for a ledger.
The job has never heard of the node, so nobody else can name it.

**Still open.** SIGTERM now ends such a node within 5 s, and under Slurm it is replaced after ten minutes. The job goes on without it.
There was no time to try a limit of the node's own, which would have to tell these faults from a long `main()` and from a ledger that will come back.
Send SIGTERM to a node that `bellows status` does not come to list.

**Test.** `tests/known/test_waits.py`, which is expected to fail. It shows the mount, and not the memory.
