# After `chmod -R`, a job set its own snapshots aside

**How it showed.** Found by an independent tester who read the latest fixes. The user annotated snapshots in a linked series, beyond the checkpoint, and ran `accept-losses`. After `chmod -R`, the resume moved them to `before-restore.*`, and never made them again.

**Cause.** Such a job looks restored, and [a fix](a-restore-keeps-a-later-programs-snapshots.md) took a snapshot that was given up for one that was never reported.

**Fix.** Those stay where they are.

**Test.** `test_snapshots_whose_change_was_accepted_stay_in_their_series`. It was seen to fail without the fix.
