# Built by clang++, a program without globals hashed a byte of the stack

**How it showed.** With `-O0` its digest differed from run to run, and `create` mostly refused it. So it was with any globals or cells that had padding.

**Cause.** An empty struct is one byte of padding, and only g++ can be asked to clear padding.

**Fix.** An empty type's byte is zeroed with any compiler. Under clang++ a mask of each type's values is worked out once, member by member, and the rest is zeroed.
A bit-field's bits are found by setting one at a time. From version 15 on, clang++ lists the members of any class or union. Version 14 can take apart only arrays and a plain struct of up to 16 members,
or tell which bytes of a constant are constant. A type that yields to neither, and may have padding, does not compile, with a message that names the cure.

**Test.** `Padding.AnEmptyTypeIsZeroWithAnyCompiler`, and `test_padding_is_cleared_under_clang` in `tests/e2e/test_one_computation.py`.

**Cost.** clang++ 14 refuses a few types that may have no padding at all, such as a class with private members of `std::complex`.
