# A full disk gets a healthy node blamed, if its kernel writes a large file

**Still open.** Found by [the check of the promises](../promise-check.md#members-files-and-the-hardest-resizes), on real processes. Nothing is lost, and the answer is exact.

**How it shows.** JOB is full for 140 s, and a kernel replaces a file of 30 kB. The call waits for room, and the job takes that for a hung kernel.
When there is room again, another node computes the superstep, and the first is retired as `sick`: its kernel "has not returned ..., which did not happen on another node". That breaks promise 7.

**Cause.** Not traced. By the events, the wait for `JOB/staged` counts towards the kernel's timeout, and the second node tries only after the disk has been mended.

**Test.** `test_no_node_is_blamed_for_a_file_that_waits_for_room` in `tests/known/test_rounds.py`, which is expected to fail. The seed showed the bug in two runs of three.
