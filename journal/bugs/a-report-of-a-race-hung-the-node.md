# ThreadSanitizer's report of a race hung the node

**How it showed.** A program that was built with `-fsanitize=thread` had a race in a kernel. Alone it was reported. In a job the node hung, or died in the sanitizer's allocator.

**Cause.** To name the lines, the sanitizer opens the program's libraries, and those calls came to the runtime's stand-ins. They took a lock that the reporting thread could hold already, and kept memory from the sanitizer's own heap.

**Fix.** An `open` or `stat` that comes from a sanitizer's library is passed straight on.

**Test.** `test_a_race_in_a_kernel_is_reported_and_the_job_goes_on`, in `tests/e2e/test_fence.py`, under the preset `tsan`.
