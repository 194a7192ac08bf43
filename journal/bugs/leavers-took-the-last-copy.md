# Leavers took the last copy of a save

**How it showed.** Four of six nodes were asked back while saves failed. At the deadline all four went, with both copies of 103 of the 256 tiles. In another run a leaver went
though the only other holder of its tiles had been silent for 5 s.

**Cause.** All leavers were judged before any was removed, so each counted on the others. And holders were counted by the layout, whether or not they answered.

**Fix.** Leavers are judged one at a time, by [the same rule as evictions](trials-evicted-both-copies.md), and a holder counts only if it has just been heard. So that they can still go on time,
the kept save is written as a checkpoint as soon as saves fail or a deadline is at risk. Its owners write the copies that they hold, so this needs no superstep and no memory.

**Test.** `LastCopy.LeaversDoNotTakeBothCopiesWhileSavesFail` and `ALeaverStaysWhileTheOtherHolderIsSilent`.

**Cost.** A checkpoint in each release that is at risk. If the disk fails too, a leaver with a last copy stays past its deadline.
