# Another user could swap a node's scratch folder, and read the grid

**How it showed.** `--scratch` named a folder that another user had made first. They renamed the node's private folder, put their own in its
place, and read 7 to 13 MB of saved copies. The same could be done to the private ledger's key, to an export's draft and to JOB.

**Cause.** These folders are private, but are used by name, and nothing looked at the folders above them.

**Fix.** One check follows a path from the root. Where it passes through a folder that everyone may write in, that folder must have the
sticky bit, and the next step must not be a stranger's. Members of a project's group are trusted in its folder, as
[security.md](../../docs/security.md#paths) says.

**Test.** `tests/unit/store/safe_path_test.cpp`, and three tests in `tests/e2e/test_strangers.py`, one of them of ordinary set-ups.

**Cost.** A folder of mode 0777 that all can reach is refused for JOB, scratch, exports and reports, until it is given `chmod +t`.
