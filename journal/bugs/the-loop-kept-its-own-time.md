# The loop kept its time in a variable of `main()`, and ran past its end

**How it showed.** The job was right until its coordinator was released. The successor's copy of the variable was still zero, so it ran 1,511 supersteps for 1,200, and finished.

**Cause.** A successor replays only the iteration under way, which such a variable seldom changes. Check mode ran the loop twice on the one variable, and saw it only if the end fell on the second run.

**First fix.** Once a process has taken over or rolled back, it runs each iteration of the loop's own code a second time, which catches a private counter when it first matters.
It also runs the first iteration that it saw again: after 1, 2, 4, 8... iterations, and always before the job may end. By then the variable has moved on, the course differs, and the job stops.
A process that makes every decision once replays nothing: its answer is right, and a replay would itself move the variable.
Last, before the job may end, it makes up for the iterations that other processes ran: it repeats that first one so many more times, which takes a counter through every value that it should have had.
That is done in a confined copy of the process, so that what the loop prints by itself is not repeated.

**What that missed.** That copy gets one second, which is some 60,000 short iterations, and proves nothing if the loop uses a file. It repeats one iteration, since the others' reductions are not kept, so a counter that matters only along with those is missed.
The one whole cure is to keep every iteration's reductions, and have each successor run them all again. That is a second history, and a takeover that grows with the job's age, so it was not built.
Emitted lines are not compared: a count in one cannot be told from a timing, which correct loops report. Check mode finds all these.

**Second fix.** All of that is gone. [Once a variable has changed](../hidden-state.md), every decision is repeated in a copy of the process as `main()` left it, and a count stops the job in its first iterations, with no takeover.
The last decision is always repeated, which finds a time on the heap too. Other state on the heap stays under the contract.

**Test.** `own-count` and `own-rare-count` in `tests/e2e/test_slips.py`, and `tests/e2e/test_hidden_state.py`.
