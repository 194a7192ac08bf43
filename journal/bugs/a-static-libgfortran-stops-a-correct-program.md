# With a static libgfortran, a correct program is stopped

**Still open.**

**How it shows.** A program linked with `-static-libgfortran` leaves a deck open, and its kernels read a record that they name. The job stops, and says that the program "both reads and changes" the deck. Nothing is lost.

**Cause.** Not traced for that message. By a reading of the code, such a program can also be said to read "from where it left off". A node learns that a `READ` names its record from a stand-in for that statement, in `fortran_calls.cpp`. The static library's own definition takes the stand-in's place, so the node sees only a read with no seek before it.

**What to do.** Link libgfortran as a shared library, or read the deck in the main program.

**Why it stands.** To keep the stand-in would take the linker's `--wrap` in every program's link line, which has not been tried. To let such reads pass would hide wrong answers.

**Test.** `test_kernels_may_name_a_record_of_an_open_deck_with_a_static_libgfortran`, in `tests/e2e/test_file_gaps.py`, is expected to fail.
