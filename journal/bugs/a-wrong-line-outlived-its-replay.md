# A wrong node's lines of output outlived their replay

**How it showed.** A node turned wrong after a checkpoint, caused a few wrong lines of output, and was killed. The job was suspended during the replay, and resumed. It finished with the right digest,
and with those lines in its history. Found by the check of the promises.

**Cause.** A replay's lines are dropped, as the history has them already. [The replay must come to the same globals](replay-was-not-compared.md) as the first run, but only living nodes remembered those.

**Fix.** A checkpoint that is written during a replay passes them on to whoever resumes from it.

**Test.** `Dispute.ASuspensionInAReplayDoesNotForgetTheFirstRun`.

**The second scene.** If all nodes died together with the wrong one, before the next audit or checkpoint, nothing remembered the first run, and its lines stayed. With the door, so would its files.
For two rounds this was left open, on the argument that comparing lines would stop every program that prints the time of day. The mistake was to think that a difference must stop the job.

**The second fix.** When a replay passes supersteps that the history has and that no order remembers, the coordinator reads a hash of each one's output from the history, once.
At the first that differs it logs `superseded`, and from there the replay's output is logged in place of the first run's. `JOB/files` is rewound as for an amendment. A time stamp is thus replaced, and harms nobody.

| Option | Verdict |
|---|---|
| Log every replay's output again after a total loss | No reading is needed, but every correct job would repeat its lines |
| Keep a hash of the globals with each line | It misses what kernels emit |
| Compare at every rollback | It reads the whole history for each crash. While a node lives, the globals are compared anyway |
| Compare only what no node remembers | Chosen. An ordinary resume or handover reads nothing |

Output up to the last reported checkpoint is not compared, since a recovery may still go to that checkpoint, and nothing before it would then be logged again.

**What went wrong on the way.** The first version took the supersteps that a predecessor had left of its own replay, which come without their output, for a difference: three seeds in 13,000 showed doubled lines.
A second reader then found that one unreadable old file of the history kept all new events from the disk, since the reading was tried for ever. After three tries the job now says so, and does without the comparison.
The same reader noted two gaps, which scripts then showed.

- The one superstep just beyond what a node remembers was not compared. It now is, so a coordinator that dies between logging a superstep and issuing the next costs a reading of the history.
- If the disk was full, the replay went on beyond the difference, and its coordinator died before `superseded` was written. Its successor then took the replay for the first run. The job now waits while a comparison or that event is outstanding. To hold back only the saves did not suffice: it is the order that remembers the replay.

**Test.** `MissedErrors.NoWrongLineStaysIfAllNodesAreLost`. It was the expected failure, and now leaves out the lines that the event takes back. The simulator's own check still counts every line, so a needless `superseded` fails it. The two tests after it are for the gaps.
