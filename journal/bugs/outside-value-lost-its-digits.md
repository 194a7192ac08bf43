# A 64-bit integer beyond an edge went through a double

**How it showed.** A Fortran field with `huge(0_8)` as its `outside` showed -9223372036854775808 in its halos.

**Cause.** The C interface, on which the Fortran one rests, carried every such value as a double.

**Fix.** Integers travel in a member of their own, `integer_outside`. In C, a double of 2^53 or more for an integer field is
refused, as it may have been rounded, and so is a value that the field's type cannot hold.

**Test.** `test_the_greatest_integer_can_lie_beyond_an_edge`, in `tests/e2e/test_c_and_fortran.py`, and
`tests/unit/bindings/declaring_test.cpp`.

**Cost.** `bellows_field_options` is longer, so C programs must be compiled again.
