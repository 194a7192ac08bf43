# An empty deck was taken for an output, and not held fixed

**How it showed.** A program opened an optional namelist, as Fortran does, while it was empty. The user filled it in for the next
run, and the suspended job resumed with those values.

**Cause.** Fortran opens every file for reading and writing. An empty file that was opened so was assumed to be a new output.

**Fix.** It is an input unless it is truncated or made afresh on opening, or has been written by the time that `create` has run
the program. Nodes read the job's empty copy. If they still have it open at `run()`, it may be a log, so from then on the
descriptor leads to the end of the original.

**Test.** `test_a_deck_that_was_empty_or_absent_stays_so` and `test_an_empty_file_that_is_written_later_is_no_deck`, in
`tests/e2e/test_one_computation.py`.
