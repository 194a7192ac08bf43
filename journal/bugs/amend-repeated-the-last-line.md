# A finished job that was amended to go on repeated its last line, or lost its next

**How it showed.** A test of the clients let Kestrel finish one iteration, and amended it to three. The line with the first misfit was then in the history twice.
A body that emits a line only if it goes on lost that line.

**Cause.** The last iteration is run again, to hear whether it is still the last. What it emitted after its last superstep was all dropped if the body returned again, and all kept if it did not.

**Fix.** The final state notes a hash of each of those lines, and just those are dropped. Only their words count: a test of the first fix found that "5 of 5" came again as "5 of 8". But if there are now more lines with those words, only exact repeats are dropped, since another test lost "probe 1" to "probe 3". A line that the amendment words anew is a new line. A job that an older Bellows finished has no such note, and is treated as before.

**Test.** `Amending.NorDoesOneWhoseBodyHadReturnedHalfWay` in `tests/unit/grid/takeover_test.cpp`, and `test_a_job_that_is_extended_tells_of_its_last_step_once` in `tests/e2e/test_snapshots.py`.
