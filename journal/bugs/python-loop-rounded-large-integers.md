# Python's `loop.read` rounded large integers

**How it showed.** A cell of 2^53 + 1 was read as 2^53. An independent test of the clients pointed to it.

**Cause.** It used `bellows_cell`, which gives a double. C and Fortran say so in their types; Python's manual did not.

**Fix.** A field of integers is read as an integer.

**Test.** `test_the_loop_reads_integers_exactly`.
