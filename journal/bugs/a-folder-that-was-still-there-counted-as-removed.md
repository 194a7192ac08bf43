# A folder that was still there counted as removed

**Found by** CI, under AddressSanitizer, in one run of thousands. An independent tester then staged it by delaying one `rename()` and one `unlinkat()`.

**How it showed.** `bellows export` exited with 0, and left its folder `out.h5.<hex>.tmp` beside the result.

**Cause.** A node renamed a mark in that folder while the command removed it. `remove_all()` stops with `ENOENT` at an entry that it has listed and that is then gone. `PosixDisk::remove` took that for "the folder is gone already", so the export's own second try never came. But a path that is absent gives no error at all, so `ENOENT` can only mean that the work was cut short.

**Fix.** `remove` goes over the folder again for as long as it gets `ENOENT`. The other callers of `remove_all()` either throw on any error, or clear folders that no other process writes in.

**Test.** `PosixDisk.AFolderWhoseFilesAreRenamedMeanwhileIsNotSaidToBeGoneWhileItIsThere`.
