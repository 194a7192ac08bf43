# Lines that were gathered in scratch were lost when the loop moved

**Found by** an independent tester of the rules for programs.

**How it showed.** A loop added lines to a scratch file, and moved it onto a draft every 200 iterations. The coordinator was released, and the log lacked all that it had gathered.

**Cause.** Only a read of an earlier call's scratch was refused. A renaming counted as making the file afresh.

**Fix.** To rename or link an earlier call's scratch onto a draft is to read it, and stops the job. Within scratch, the new name is as old as the file.

**Test.** `test_scratch_that_earlier_calls_have_filled_cannot_become_a_draft`, in `tests/e2e/test_watched_drafts.py`.
