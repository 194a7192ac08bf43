# `export` broke its word in three ways

**How it showed.** It failed for want of room for its small index, but had already replaced the older file. On a file system without locks, the running job deleted the checkpoint
that it was reading. And a program with a list and a field named `per_tile` could never be exported whole.

**Cause.** The index was written after the rename. A lock that failed was taken for one that held. And lists are kept under that very name.

**Fix.** Both files are durable before either is renamed. Where the lock fails, or the disk is not local, `export` also keeps a mark beside the checkpoint, which the job respects.
Such a program is refused when the job is created.

**Test.** `Export.LeavesTheOldFileIfTheIndexCannotBeWritten`, `PosixDisk.HoldsAFileThatItCannotLock`, and a case in `tests/unit/grid/schema_test.cpp`.

**Cost.** On a shared disk, an export that is killed keeps one old checkpoint from being deleted for ten minutes.
