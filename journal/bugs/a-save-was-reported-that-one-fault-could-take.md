# A save was reported though one rack, host or preemption could take it

**How it showed.** An independent tester of the saves lost a reported save to one fault, on real processes, in six ways. Each time the job went back to step 0.

- Six preemptible nodes were taken, beside two stable ones with little memory.
- The larger of two racks of ten and two was lost.
- The same, after a crash or the loss of a third rack had made the racks uneven.
- The stable nodes were all in one rack, so that to outlive a preemption, copies stayed in that rack.
- A host's only node was released while its newcomers were still being seeded, and the other host died.

**Cause.** The planner gives up a rule that it cannot keep, and the report of a save asked only for two nodes. Earlier fixes had added a warning for some of these.

**Fix.** [One rule](../the-second-place.md) judges a save's places against the members that stay. A save that lies too near is written to disk, and is reported only then. It takes the place of a reported save only once that is on disk.

**Cost.** Such a job writes checkpoints one after another, as often as it saves, and reports saves no faster than its disk takes them. A release that leaves the copies too near waits for one checkpoint, which its estimate does not count. Other jobs pay nothing.

**Test.** `SingleFaults.*` in `tests/scripted`. The simulator's checker `single_faults` holds every report of every seed against what the machines hold.
