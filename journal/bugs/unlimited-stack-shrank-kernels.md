# With no limit on the stack, kernels had only 2 MiB of it

**How it showed.** A kernel with a local array of 3 MiB ran by itself, and crashed as a job under `ulimit -s unlimited`. The
program was blamed.

**Cause.** glibc gives threads 2 MiB when the limit is infinite.

**Fix.** Threads then get 256 MiB, as the loop does, or less if `ulimit -v` is tight.

**Test.** `test_kernels_have_a_large_stack_when_it_has_no_limit`, in `tests/e2e/test_one_computation.py`.

**Cost.** Address space, and no memory.
