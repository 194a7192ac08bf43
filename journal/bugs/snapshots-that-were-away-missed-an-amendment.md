# Snapshots that were away at an amendment stayed among the new program's

**How it showed.** Found by an independent tester of the operator's tools. The user moved them away, amended the job, and put them back. The movie then had frames of both programs, and `verify` passed.

**Cause.** `amend` found nothing to set aside, and a resume looked for such files only after a restore.

**Fix.** A resume and `verify` also look before the new program's first run, and after any orderly stop. The files' frames go too. Files that come back while the new program runs are set aside at the resume after its next orderly stop.

**Test.** `test_snapshots_that_were_away_at_an_amendment_are_set_aside_later`. It was seen to fail without the fix.
