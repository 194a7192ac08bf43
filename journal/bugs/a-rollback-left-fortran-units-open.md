# A rollback left Fortran units open

**Found by** an independent tester of the rules for programs.

**How it showed.** After one crash, a loop that opens its log if the unit is closed lost half its lines. Another, which opens an input in each iteration, was stopped for reading on from where it had left off.

**Cause.** A rollback leaves a Fortran body by `longjmp`, so its units stayed connected, and the replay found them so.

**Fix.** Each call notes the units that it opens, and the `WRITE` statements that it is in. They are ended just before the jump. A body is also given up before the next one begins, which a rollback to the start and an amendment had done the other way round.

**Test.** `test_a_rollback_leaves_no_fortran_unit_open`, in `tests/e2e/test_watched_drafts.py`.
