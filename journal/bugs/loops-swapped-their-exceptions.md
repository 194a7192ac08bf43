# Two copies of a time loop could get each other's exception

**How it showed.** Only in a test made for it. A loop that runs a phase from within a `catch` is paused there. If a second copy of the loop was paused in the same way,
as it is while the loop is checked, a `throw;` in one threw the other's exception, and the end of one handler destroyed the other's.

**Cause.** Each loop has a stack of its own, but C++ keeps its list of caught exceptions for each thread.

**Fix.** Each loop has its own list, which is swapped in with its stack.

**Test.** `Fiber.EachKeepsTheExceptionThatItIsHandling`.
