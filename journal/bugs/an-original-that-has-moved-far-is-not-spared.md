# A copy's code after `run()` could destroy the results of an original that had moved far

**How it showed.** Found by an independent tester of the operator's tools. A job was copied, finished, and was archived elsewhere, while the results of its code after `run()` stayed in the working folder. The copy then finished, and wrote over them.

**Cause.** A copy's code was held behind the fence only while [its original could be found](the-marks-of-the-code-after-run-misled.md). A backup whose original is gone must be able to finish, and looks just the same.

**Fix.** Such a copy's code is free, but has an *overseer*. A seccomp listener holds each opening to write, each cut, removal and renaming, by that process and by every command that it starts. The node first copies what would be destroyed to `JOB/superseded-files/after-run`, and warns. If it cannot, the call fails.
So the rule is the one for `JOB/files`: Bellows cannot prove whose those bytes are, and sets them aside.

At first an amendment with other arguments lifted the overseer, as it lifts the fence. A second tester merely gave the copy more steps, and the original's result was gone. Now only another working folder lifts it, whether or not the original can be found.

| Option | Verdict |
|---|---|
| Search further for the original | It may be on another machine, or on tape |
| Refuse to change any file that exists | A restored backup, or a job that was moved to another disk and amended to run longer, could not replace its own earlier results |
| Put the old files back afterwards | The same jobs would end with stale results under the right names |
| Choose between those two by the files' times | A copy that is extended has older results of the original's, and a second attempt has newer ones of its own |
| Set aside from within the fence | A command inherits the filter but no handler, and most results are made by commands |
| **Set aside from outside, by a listener** | Chosen |

**Costs.** Each file that was there is copied once for each attempt. A signal can interrupt a held call in the moment before the overseer takes it up, and before Linux 5.19 during the copy too. That code cannot gain rights by `setuid`. A command that it leaves in the background is answered by a small process that sets nothing more aside. Before Linux 5.8, or under a container's own listener, the code stays behind the fence, as if the original had been found, and other arguments lift that.

**Test.** `test_those_of_one_that_was_moved_far_are_set_aside_first` and the one after it, in `tests/e2e/test_whose_bytes.py`.
