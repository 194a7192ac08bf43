# A node that is lost during `suspend` can resume the job by itself

**How it showed.** A job had been suspended and resumed once. While it was being suspended again, one node could reach the ledger but not the coordinator.
`bellows suspend` succeeded. That node then joined again, and ran the job on alone, though nobody had started anything.

**Cause.** A process that was started on a suspended job may resume it. It keeps that right, and uses it on a later suspension if it is joining again just then.

**Still open.** There was no time to try a fix. It would be to let a process resume only the suspension that it found when it started.
Nothing is lost, but the job keeps a machine. If a node was lost during `suspend`, look at `bellows status`, and suspend again.

**Test.** `OpenBugs.ANodeThatIsLostInASuspensionDoesNotResumeTheJob`, which is expected to fail.
