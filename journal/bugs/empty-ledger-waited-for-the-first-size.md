# A job whose ledger was empty waited for ever for its first size

**How it showed.** A job had run and had a checkpoint. Its ledger came back with no data, as it does after a full disk, and fewer nodes came than the job was created for. They joined, and it stayed `starting` for ever.

**Cause.** A job that has run resumes on any number of nodes that can hold it. Whether it had run was read from the ledger alone.

**Fix.** The history counts too.

**Test.** `test_a_job_that_has_run_resumes_on_fewer_nodes_though_its_ledger_is_empty` in `tests/e2e/test_commands_end.py`.
