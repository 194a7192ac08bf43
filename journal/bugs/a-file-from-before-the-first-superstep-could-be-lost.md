# A large file from before a program's first superstep could be lost at an amendment

**How it showed.** By reading. What a program writes before its first superstep waits in the cursor, and is logged with that superstep. If a checkpoint holds that cursor, and `amend` later goes back to it, the file is set aside with the superstep, and its record is logged again. But the staged copy that the record names had been removed when it was first published.

**Not seen on a real job.** It takes a checkpoint of the very step of an amendment, written by the new program. Neither a fault in the first superstep nor a `suspend` before it wrote one: the first keeps the old checkpoint, and the second waits for that superstep. A unit test of the publisher shows the loss.

**Fix.** Before a staged version is set aside, it is put away like one that has been replaced. So it stays for as long as the job can go back to a step at which it was current.

**Test.** `Publisher.KeepsAFileWhoseRecordTheSaveThatTheJobGoesBackToStillHolds`, with a power cut at every step.
