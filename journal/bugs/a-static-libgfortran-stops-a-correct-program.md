# With a static libgfortran, a correct program was stopped

**How it showed.** A program linked with `-static-libgfortran` left a deck open, and its kernels read a record that they named. The job stopped, and said that the program "both reads and changes" the deck.

**Cause.** A file that is opened both ways, and left untouched, is kept as an input only if libgfortran or libstdc++ has opened it. That was told from the caller's address, which for a static library is the program's. So the deck was taken for an output.
The static library also displaces the stand-ins for `READ`, `WRITE` and `REWIND`.

**Fix.** `Bellows::fortran` and `bellows-fortran.pc` have the linker wrap those statements, and `OPEN`. The stand-ins stay, for Fortran in shared libraries.

**Tests.** `test_kernels_may_name_a_record_of_an_open_deck_with_a_static_libgfortran`, in `tests/e2e/test_file_gaps.py`, and `test_a_static_libgfortran_makes_no_difference`, in `test_open_files.py`.
