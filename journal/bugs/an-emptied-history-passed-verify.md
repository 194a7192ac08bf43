# A history that was emptied under its writer passed `verify`

**How it showed.** Found by an independent tester of the operator's tools. The open file was truncated, as by `logrotate`. A third of the output was gone, and `events` and `verify` exited with 0.

**Cause.** The writer went on behind a hole of zeros, which readers took for a failed write.

**Fix.** A header is synced before any batch, so zeros in its place count as damage.

**Test.** `History.MissesWhatWasEmptiedUnderItsWriter`. It was seen to fail without the fix.
