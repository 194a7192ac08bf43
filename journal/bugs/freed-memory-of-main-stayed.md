# Memory that `main()` had freed stayed resident

**Who found it.** An independent tester of outside libraries.

**How it showed.** `main()` freed 500 blocks of 2 MB. Each node kept that gigabyte, beyond its `--memory`.

**Cause.** The freeze's heap kept blocks under 4 MiB for reuse, but serves nothing after `run()`.

**Fix.** As `run()` begins, the pages of all freed blocks go back to the system. The node's peak fell from 1,680 to 678 MiB.

**Test.** `test_memory_that_main_has_freed_goes_back` in `tests/e2e/test_strays.py`.
