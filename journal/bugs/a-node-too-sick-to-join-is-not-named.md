# A node that is too sick to join is not named in the history

**How it showed.** A new node's mount of JOB hung as it started. It exited with an error, and said why on its standard error, but the job has no `sick` or `refused` event for it.
Nor has it for a node that is turned away while the job has no coordinator.

**Cause.** Only the coordinator writes the history. A node finds it, and proves that it belongs to the job, by what it reads in JOB.

**Still open.** A node that cannot read JOB has no address to call and no key, so no fix is possible for that case short of taking a stranger's word.
One that is turned away while there is no coordinator could leave a note in JOB for the next one; that has not been built.
Nothing is lost, and the node [gives its machine back](a-joiner-with-a-hung-mount-never-exits.md). Look at the node's own log. Under Slurm the job's story names its machine.

**Test.** `JoinersExpectedToFail.ANodeThatIsTooSickToJoinIsNamed`, which is expected to fail.
