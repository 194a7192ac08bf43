# Whoever could write to a site's etcd could forge a job's answer

**How it showed.** One write by another user ended a job at step 18 of 400. `run` printed that user's digest and exited with 0, and their
line was in the program's output.

**Cause.** Nodes believed whatever record they found in etcd.

**Fix.** The record is encrypted and authenticated with AES-256-GCM, under a key derived from the job's key and id, and bound to its stamp.
Anything else reads as an empty ledger, stamp included, so that a forged stamp cannot pass for a write that succeeded. An old record that is
put back is a ledger restored from a backup. The job already coped with both.

**Test.** `SiteEtcdTest.WhatAStrangerWritesReadsAsNoEntryAndIsWrittenOver` and `ALongValueIsSealedAsAWhole`, in `tests/unit/ledger`;
`test_no_record_that_is_replayed_or_forged_ends_a_job` in `tests/e2e/test_ledger_data.py`.

**Cost.** A change of format: 28 more bytes, and a record from an earlier version reads as an empty ledger. A private ledger, which only the
job can reach, is as it was. A stranger who keeps writing can still hold the job up.
