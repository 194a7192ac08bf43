# Whoever may watch a running job may also steer or spoil it

**How it showed.** Found by reading. A colleague needed `JOB/credentials` for `status`. With them they could also release nodes, or pose as one.

**Cause.** A job has one key, and the only way to see a running job was to ask its coordinator.

**Fix.** Watching no longer needs a key. The coordinator [publishes a summary](../operators.md) with no secret in it, and `bellows top` reads that. A second key, with a role for each
connection and message, was not built: it would let watchers reach the decoders and load the coordinator. So `status`, `layout` and the dry run still need the one key, and whoever is given that may steer.

**Test.** `test_a_colleague_who_may_only_read_can_only_watch` and `test_the_sites_board_shows_a_private_job_and_no_secret`, in `tests/e2e/test_security.py`. The first used to
make the key itself readable, with `chmod -R`. No design can keep a key's holder from posing as a node, so it now opens only the folder.
