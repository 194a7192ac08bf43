# Two complaints named the wrong trouble

**How it showed.** A copy of an amended job warned that snapshots had not come with it, though they had. With the ledger away, `suspend` said that no coordinator had answered, though one had. Found by a test of the operator's tools.

**Cause.** The amendment had moved those snapshots aside, and they were looked for only where they had been written. A coordinator's "ask again" was taken for silence.

**Fix.** Those are no longer the job's, and are not looked for. A request that fails for want of the ledger says so, and that it may still be acted on.

**Test.** `test_a_copy_does_not_miss_the_snapshots_that_an_amendment_set_aside`, in `tests/e2e/test_job_folder.py`, and `test_a_request_that_waits_in_vain_for_the_ledger_says_so`, in `test_commands_end.py`.
