# Snapshots that were given up missed an amendment

**How it showed.** Found by an independent tester of the latest fixes. The user moved a series away, ran `accept-losses`, amended the job, and moved it back. The movie then had frames of both programs, some of the old files were overwritten, and `verify` passed.

**Cause.** A snapshot that was given up was forgotten, so no amendment superseded it.

**Fix.** An amendment supersedes those too, so they are [set aside when they return](snapshots-that-were-away-missed-an-amendment.md).

**Test.** `test_snapshots_that_were_given_up_are_superseded_too`, seen to fail without the fix.
