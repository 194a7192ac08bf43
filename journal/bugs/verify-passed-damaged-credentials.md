# `verify` passed damaged credentials and layouts

An independent tester of the operator's tools found it.

**How it showed.** `credentials/key.pem` was empty, as after a restore onto a full disk. `verify` found no damage, and the job could not be resumed. It also passed damage in `layouts`, which `report` reads.

**Cause.** It only asked whether the credentials could be opened, and read no layout.

**Fix.** It parses both certificates and both keys, and checks the signatures and the pairs. It reads each layout against its checksum.

**Not mended.** `settings.json` has no checksum, so a flipped bit that leaves it valid can pass.

**Tests.** `test_verify_finds_damaged_credentials` and the next, in `tests/e2e/test_wholeness.py`.
