# Every node stages the loop's large files

**Still open.** An independent tester of the core found it.

**How it shows.** Supersteps are short, and the loop replaces a file of 8 MB now and then. With four nodes `JOB/staged` grew by 24 MB each time, until the disk was full and the job stopped.

**Cause.** Under an open order every owner runs the loop, and `LoopRun::collect_drafts()` stages each one's draft. Only one copy is named by a record. The others go at a later checkpoint.

**Not tried.** Only one owner need stage them. Such jobs now write a checkpoint at least every 90 s, which should bound the waste, but the tester's scene was not run again.

**Test.** None yet.
