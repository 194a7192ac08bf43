# A container that started beside a full JOB counted as a host of its own

**How it showed.** An independent tester of the saves filled JOB for a few seconds, just as the first of three containers of one machine started. They counted as two hosts for good, and the machine's death took both copies of some tiles.

**Cause.** [Containers agree on their machine's name](two-containers-counted-as-two-hosts.md) by a note in JOB. One that could not write the note kept its own name.

**Fix.** A node that has no `--host-id` says its kernel's boot id as it joins, and is given the host of any member with the same. The note stays, since nodes need the name before they join, to share memory.

**Test.** `Roster.ContainersOfOneMachineAreOneHostWhateverTheyCallIt`.
