# An ensemble was read as a volume

**Found by** an independent tester of the clients.

**How it showed.** A program took its grid from `extent_of()` on the export of four members of 16 x 16 cells. It ran on 16 x 16 x 4, with unrelated runs as neighbouring layers, and ended with exit code 0.

**Cause.** A dataset with members was refused only if it had more dimensions than could be used, and with no rank given that meant more than three.

**Fix.** With no rank given, an axis of several members is always refused, until one is chosen.

**Test.** `test_members_are_not_taken_for_an_axis_in_space`, in `tests/e2e/test_member_numbers.py`.
