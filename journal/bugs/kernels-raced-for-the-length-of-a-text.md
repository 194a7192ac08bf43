# Fortran kernels raced for the length of a function's text

**Who found it.** An independent tester of the program's rules.

**How it showed.** A kernel wrote lines by `str(i)//','//str(j)`. On four threads a tenth of them had lost digits or gained NULs, and `verify` passed.

**Cause.** gfortran keeps such a result's length in a static, `slen.N`, even with `-frecursive`. [An earlier fix](a-line-of-text-was-taken-for-state.md) had excused that only in the loop, but the freeze left it out for kernels too.

**Fix.** It is scratch: it may change, but a write to it [takes the turn](../calls-take-turns.md), and its page never stays open. Such kernels run one at a time. So do those that write to a vouched counter on the same page.

**Test.** `test_kernels_do_not_share_the_length_of_a_text_in_fortran` in `tests/e2e/test_turns.py`.
