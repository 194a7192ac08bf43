# A node's process stayed after its release, or ignored SIGTERM

**How it showed.** A node whose mount of JOB, or whose folder for metrics, had hung never exited, though it had been released, retired or
counted as lost. A node that was still in a long `main()` kept its machine until that ended.

**Cause.** The signal handler only set a flag, and the main thread that would act on it was waiting for the disk. Until `run()`, SIGTERM was
blocked.

**Fix.** A watchdog thread starts before `main()`, and waits for no disk, pipe or log. While the node holds nothing, it ends the process 5 s
after SIGTERM. Once the node has its outcome, it does so after 15 s, with the right exit code. While the node is a member it does nothing,
since only the protocol knows whether it has a last copy. Metrics are written by a thread of their own.

**Test.** `tests/e2e/test_exits.py`.

**Cost.** A node that the watchdog ends leaves its scratch folder for the next node on that machine to remove. What a program does after
`run()` has 5 s once SIGTERM has come.
