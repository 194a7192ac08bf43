# A cancelled job spent its last 30 s waiting for an iteration

**How it showed.** An independent tester of the saves ran `scancel` on a core whose iterations had a thousand supersteps of 4 s. The job waited 26 to 30 s for the iteration to end, was killed as it wrote, and resumed from step 0.

**Cause.** Only a checkpoint between two iterations can be exported, so the last one waits for that while the leavers have time. Their deadline was the job's 120 s, and Slurm's `KillWait` was 30 s. A superstep of over 30 s had the same effect.

**Fix.** A signal does not say when the kill will come. So if the last checkpoint of a job with leavers has not got its boundary after 5 s, the kept save is written first.

**Cost.** One more checkpoint in such a stop.

**Test.** `ShortOfTime.AJobThatIsToldToEndDoesNotAwaitALongSuperstepWithItsSaveUnwritten`.
