# A sick node can be named late, or only as lost

**Still open.** Found by independent testers of the promises. The job does without such a node, but its history has no `sick` event to tell an operator which machine to mend.

| When | Cause |
|---|---|
| The job is suspended before another node has tried the superstep that crashed | A crash is blamed on the node only after that try, and a resume does not take the case up |
| The node is fenced off while its mount hangs | It cannot read in JOB whom to tell. It [exits, and says why in its own log](a-fenced-node-with-a-hung-mount-stayed.md) |
| Eight nodes were retired in the last ten minutes | That bound keeps a faulty program from eating the job. The ninth is `lost`, with the evidence |
| The fault is rare | It is named only once it has been met, which can take over 120 s |

[The fifteenth check](../promise-check.md#the-fifteenth-check) had three rounds with an unnamed sick node. Their seeds were not noted, so we cannot say whether they were of these kinds.

**No fix was tried.** Read the reasons of `lost` events, and the logs of those nodes.

**Tests.** The last two of `tests/scripted/late_reports_test.cpp` show the first two rows, and are expected to fail. `Trial.AHangIsFoundThoughEightNodesWereJustRetired` requires the third.
