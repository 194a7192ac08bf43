# Kernels on two threads read each other's scratch

**Found by** an independent tester of the rules for programs.

**How it showed.** A kernel wrote `$TMPDIR/work.bin` and read it back. On four threads the job finished with a wrong digest.

**Cause.** `TMPDIR` is private to a process, and nothing saw that another call had made the same name meanwhile.

**Fix.** A file's name belongs to the first call that changes it, until that call ends. Another [is led to a file of its own](../watched-drafts.md#scratch-that-two-calls-give-one-name). A folder stays while any call uses it. The first fix led calls away from folders too, and broke kernels that shared one rightly.

**Test.** `test_kernels_that_give_their_scratch_one_name_are_kept_apart`, in `tests/e2e/test_watched_drafts.py`.
