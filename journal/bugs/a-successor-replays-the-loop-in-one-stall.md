# If the loop's body works for long in one iteration, releasing the coordinator stalls the job

**How it showed.** A test of the core ran a body that works for 10 ms after each of 1,000 supersteps, and released the coordinator after 700. One superstep of 0.03 s took 7.5 s, and the last of that iteration took 20 s.

**Cause.** The successor runs the body again from its top, to reach the same line with the same local variables. From then on each iteration is also [run twice](the-loop-kept-its-own-time.md), at its end. The job waits for both.

**Still open.** It takes a body whose own code, without its kernels, needs over 2 s in one iteration. So let the body return more often, or move that work into a kernel.
The successor could be named early and catch up in the background. But the second run cannot go on beside the first, since a body may use its process's variables within an iteration, and it guards against a wrong answer, which comes first.
Nor is catching up sure to end: if the body's own code takes most of each superstep, a replay gains on the job too slowly for the deadline. A paused body is a stack and a heap of the program's own, which cannot be sent.
No fix was tried.

**Test.** `tests/e2e/test_long_iterations.py` is expected to fail.
