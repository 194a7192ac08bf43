# Check mode hangs if a kernel waits for a thread of `main()`

**Still open.** The developer of the rules for a program's files found it, on a tester's lead.

**How it shows.** `main()` starts a pool's threads, and a kernel hands them work. With `BELLOWS_CHECK=1` the program never ends, and says nothing. Without, it finishes. A loop that uses the pool passes both ways.

**Cause.** Check mode compares each call with a fork of the process, which lacks those threads (`bystander.cpp`). The first such copy ends when it would wait for one. The second, which has the real files, has no limit.

**Not taken: a time limit.** That copy serves kernels that compute for long, and its silence counts against the program.

**Test.** `test_a_kernel_that_waits_for_a_thread_of_main_does_not_hang`, in `tests/e2e/test_check_mode_threads.py`.
