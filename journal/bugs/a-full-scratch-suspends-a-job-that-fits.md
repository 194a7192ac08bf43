# One receiver's full scratch disk can suspend a job that fits without it

**Still open.** Found by an independent tester of the promises, on real processes.

**How it shows.** One node's scratch disk takes no more files, and a release with a notice of 30 s gives it tiles. The job is suspended, as "it does not fit on the nodes that remain", a few seconds before that node is found sick.
With the default notice it takes a host of more nodes than may be retired. The save is kept, but somebody must resume the job.

**Cause.** `Resizer::review_memory` suspends a drain if any receiver has lacked room for the notice's last moments. It never plans again without that receiver.

**Not tried.** A second plan uses up the leavers' time, which the suspension needs if that plan fails too.

**Test.** `LateNews.ADrainDoesWithoutAReceiverWhoseScratchIsFull`, which is expected to fail. It passes if that node is asked back too.
