# `timeout`'s one interrupt counted as two

**Found by** an independent tester of the ways to stop a job.

**How it showed.** `timeout -s INT 3h bellows run ...` ended with no checkpoint, in one try of 14 on a busy machine.

**Cause.** `timeout` signals its child, and then their process group. If the first had been handled by then, the second counted as an impatient Ctrl-C. `bellows node` counted alike.

**Fix.** A SIGINT that a process of the own group has sent is never the second. The terminal's comes from the kernel, and a shell's `kill` from another group. A window of time was the first idea, but a starved `timeout` can be late by any amount.

A second tester found that the process outside `--wrap` still passed both on. It now asks the same question.

**Test.** `test_an_interrupt_that_timeout_repeats_is_one_interrupt`, in `tests/e2e/test_hindered_stops.py`.
