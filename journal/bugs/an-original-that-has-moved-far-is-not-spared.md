# A copy's code after `run()` can write over the results of an original that has moved far

**How it shows.** Found by an independent tester of the operator's tools. A job is copied, finishes, and is archived elsewhere, while the results of its code after `run()` stay in the working folder. The copy then finishes, and writes over them.

**Cause.** A copy's code is held behind the fence only while its original can be found. A backup whose original is gone must be able to finish, and looks just the same.

**Fixed in part.** [An original that was renamed, or moved to a folder nearby, is found](the-marks-of-the-code-after-run-misled.md).

**Still open.** One that has moved further, or to another disk, is not. A cure would let such a copy's code make new files and start commands, but replace nothing, which the fence cannot express today.

**Test.** `test_nor_those_of_one_that_was_moved_far`, which is expected to fail.
