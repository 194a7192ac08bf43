# A NaN kept its sign in a cell whose class has a constructor

Found by an independent tester of the fixes for wrong answers.

**How it showed.** A correct stencil with `any_box()` had NaNs in cells of such a class. The job stopped in doubt, since calls on the parts of a box differed from one call.

**Cause.** [The sign was cleared](the-sign-of-a-nan.md) only in members that were known to be reals. A class with a constructor, a base or over 16 members cannot be taken apart, and the same bytes in an integer must not change.

**Fix.** The compiler prints a constant of the class whose words are numbered, and the reals in that text tell where they lie (`detail/hidden_reals.hpp`).
If it will not, a phase that writes the class is called only on whole tiles, so that no sign depends on a node's choice of boxes.

**Cost.** Such a phase is not skewed.

**Still open.** A NaN keeps its sign in a class that the compiler will not print, such as one with private members, a union or a pointer. So the digest can differ between builds. Use a plain struct.
clang++ 15 can list private members, but g++ cannot, and to clear the sign under one alone would make two builds differ for certain. The registers in which a small class is passed tell reals from integers, but not one `double` from two `float`s. Neither was built.

**Tests.** `NormalForm.*`, and `test_the_sign_of_a_nan_in_a_class_is_cleared` in `tests/e2e/test_skewing.py`. `test_the_sign_of_a_nan_in_a_private_member_is_cleared` is expected to fail.
