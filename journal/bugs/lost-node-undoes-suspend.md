# A node that was lost during `suspend` resumed the job by itself

**How it showed.** A job had been suspended and resumed once. While it was being suspended again, one node could reach the ledger but not the coordinator.
`bellows suspend` succeeded. That node then joined again, and ran the job on alone, though nobody had started anything. So did a node
that was still in a long `main()` when the others had resumed the job and the user had suspended it again.

**Cause.** A process that was started on a suspended job may resume it. It kept that right, and used it on a later suspension.

**Fix.** A process notes the term of the stop that it found when it started, and undoes no later one that a user or a fault has caused.
A node that has been lost goes by the ledger alone if need be, since a full disk may hold no final status. Under Slurm only the leader reopens a job.

**Test.** `Joiners.ANodeThatIsLostInASuspensionDoesNotResumeTheJob`, and the two after it. The simulator's nodes now follow the same rule.
