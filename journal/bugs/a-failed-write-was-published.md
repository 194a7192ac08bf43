# A draft whose writes had failed was published

**Found by** an independent tester of the files.

**How it showed.** A scratch disk that turned read-only dropped 166 of a log's 200 lines. A quota cut each file in half, and one second of a full disk left a sixth. Each job finished, and `verify` passed.

**Cause.** Streams swallow errors. Bellows took an absent draft for one that the program had chosen not to write, and free room after the closing for proof that all writes had worked.

**Fix.** The fence makes each call on a draft or a scratch file itself, and [counts those that fail](../watched-drafts.md). The call then fails as a fault of its node, and is made again. Each write to such a file costs a signal.

**Test.** `test_a_write_that_fails_in_silence_is_seen` and `test_a_disk_that_was_full_for_a_moment_is_the_nodes_fault`, in `tests/e2e/test_watched_drafts.py`.
