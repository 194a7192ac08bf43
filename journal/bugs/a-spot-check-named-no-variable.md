# A spot check stopped a program without naming its variable

Found by the developer of the rules for a program's files, who repeated the tests.

**How it showed.** A kernel's result differed only at the 100th call of a library. In 182 runs of 1,500, the message said that its results had changed, but not that the library's count had.

**Cause.** [Since spot checks run in copies](spot-checks-repeat-a-kernels-lines-alone.md), they leave the count alone, and that call falls on a superstep that is checked if there is time. The first rehearsal then used the call up, so the comparison that names variables saw no difference.

**Fix.** That message too names the variables that have changed, and says that the kernel may be impure. It remains a failure that a second node tries again.

**Test.** `test_state_stops_one_process`, with `library-count`, and `test_a_stripped_program_is_judged_alike`, in `tests/e2e/test_hidden_state.py`.
