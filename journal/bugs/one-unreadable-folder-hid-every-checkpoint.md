# One folder that could not be read hid every checkpoint

**How it showed.** Found by the check of the promises. One block of an older checkpoint's folder was zeroed. The job then waited for ever at its resume, though the newest checkpoint was intact.

**Cause.** An error in looking into any one folder failed the whole listing. It also kept a full disk from being cleared of older checkpoints.

**Fix.** The error counts against that checkpoint alone. If it is the one that is needed, the job waits a minute for it, and then goes on from an older one.

**Test.** `Checkpoints.AFolderThatCannotBeReadHidesNoOther`.
