# `export` passed over a missing checkpoint without a word

**How it showed.** The newest manifest of a suspended job was deleted. `export` wrote the checkpoint before it, and exited with 0. Found by a test of the operator's tools.

**Cause.** The checkpoints on disk were never compared with the last one that the history tells of.

**Fix.** The one before is still written, but the command names the missing step and exits with 1, as it does for damage. That holds for a checkpoint that was moved aside by hand, too.

**Test.** `test_an_export_fails_if_the_newest_checkpoint_is_missing`, in `tests/e2e/test_export.py`.
