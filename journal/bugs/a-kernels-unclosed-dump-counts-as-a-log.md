# A dump that a kernel leaves open is added to, not replaced

Found by the developer of the rules for a program's files. It was first listed as a limit.

**How it shows.** A kernel begins a file afresh now and then, and never closes it. When another process runs that kernel, the new dump comes after the old one.

**Cause.** A file that is still open as its kernel ends is marked as a log (`Logs::take_misplaced`). Another process's first opening then resumes it, and does not empty it.

**Fix.** A file that a kernel begins while its last opening is still open is noted as a dump, and every process then replaces it.

**It stayed open** until some process has made two dumps. One opening that stays open looks just like a log that is opened at first use, so the next dump is added, which loses nothing. Close a dump.

**Tried.** A kernel that had left a new file open was rehearsed once more, to see whether it began that again. The expected failure then passed. But a log that is opened by `if (!file || step == 7)` was taken for a dump, and the next process destroyed all its lines. That is worse, and was not kept.

**The end of it.** [The fence](../fence.md) refuses every such write before it has effect, and the code that is described here is gone. A program writes through `append()` and `replace()`, and so says itself which of the two it means.

**Tests.** `test_it_is_refused_alone_and_at_create`, in `tests/e2e/test_fence.py`, and `test_through_a_join_a_handover_crashes_a_resume_and_an_amendment`, in `tests/e2e/test_door.py`.
