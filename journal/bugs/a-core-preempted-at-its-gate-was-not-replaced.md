# Under Slurm, a core that was preempted as its ledger started was not replaced

**How it showed.** Found by an independent tester of the operator's tools. All of the core ran, but the gate was not yet open. The queue stayed empty.

**Cause.** Only a leader whose nodes had started asked for a next core.

**Fix.** A script that Slurm takes back at the gate asks too, if none of the core is left. It must hold the lease, so that only one does.

**Test.** `test_so_is_one_that_is_preempted_as_its_ledger_starts`. It was seen to fail without the fix.
