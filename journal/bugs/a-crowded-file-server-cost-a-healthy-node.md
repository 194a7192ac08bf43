# A crowded file server can cost a healthy node

**How it showed.** [On 256 machines](../where-the-time-goes.md), once. The checkpoint that had guarded a release's deadline was still being written 6 minutes after the leavers had gone, by 55 nodes on links of 54 Mbit/s.
The coordinator was called sick: "the shared disk has not answered for 20 s; the shared disk works from node n42". It was lost 90 s later, and the job went back 7 supersteps from its last. The answer was exact.

**Cause.** Not traced. Other nodes were warned of with the same words, so the server was slow for many. We suspect that one node's probe queued behind its own part, and another's did not.

**Again, [among 2,400 nodes](../a-thousand-joins.md#2400-processes-on-48-machines),** of which 50 shared each `sshfs` mount. Seven coordinators in a row were called sick, one in every 45 s at the end, and a checkpoint took 618 s.
There the trial of the disk seems to feed itself. Every member makes a file in `JOB/checkpoints` for it, and over 600 such files lay there at once. The likely fix is to ask only a sample, and those that have complained.

**Still open.** It is the kind that [was mended for a store that is slow for all](full-or-slow-store-retired-healthy-nodes.md). A guarding checkpoint is [now given up](../the-early-cut.md#the-guard) once its leavers have gone, so it crowds the server no longer than that. An ordinary one still can.

**Test.** None yet. `only_the_sick_are_blamed` and `only_the_faulty_are_lost` reported it in that run's record.
