# A process that was killed during its leak check failed the `asan` stage

**How it showed.** In one run of CI every test passed, and the stage failed for a file in `build-asan/reports`. The file was lost, so what follows is the one cause that we could bring about, and is not proved to be that run's.

**Cause.** At exit, LeakSanitizer stops the process's threads from a second process. If SIGKILL comes just then, that one writes `Unable to get registers from thread N.` or `Running thread N was not suspended.` before it dies too. Any line failed the stage.
A test ends by killing its processes, and some of them are just exiting. In three rounds of the sanitized tests, four such kills met a leak check, all in `test_openmp_binds_none_of_a_nodes_threads`.
Of 1,200 kills of `bellows --version` at random moments, one left the line. Kills that were aimed at the check of a small program left it 51 times, and never any other.

**Fix.** A file with only those lines is no report. Any other line in it still fails the stage, as a planted leak and a planted use after free did. The summary now quotes each report.

**Not taken.** The tests could wait for what is exiting. But the kernel also kills the nodes of a `bellows run` that has ended, and tests kill nodes on purpose.
