# A check of the loop changed the answer

**How it showed.** A Fortran loop kept `dt` in a module variable, set anew in each iteration, and added it to the time after its superstep. That was right alone. After a node had been killed, the job finished with another digest.

**Cause.** [The check for hidden state](the-loop-kept-its-own-time.md) ran an early iteration again while the present one was waiting for a superstep, and so overwrote `dt`.
It also abandoned the iteration that followed the early one, which leaks a Fortran body's allocatable arrays.

**Fix.** Iterations are run again only between two of the job's own, and to their end.

**Test.** `TimeLoop.ABodyMayUseAVariableOfItsProcessWithinAnIteration` and `TimeLoop.NoIterationIsAbandonedForACheck`.
