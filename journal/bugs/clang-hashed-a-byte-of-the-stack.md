# Built by clang++, a program without globals hashed a byte of the stack

**How it showed.** With `-O0` its digest differed from run to run, and `create` mostly refused it. So it was with any globals or cells that had padding.

**Cause.** An empty struct is one byte of padding, and only g++ can be asked to clear padding.

**Fix.** An empty type's byte is zeroed with any compiler. clang++ is asked which bytes of a constant are themselves constant, and the others are zeroed.

**Still open.** clang++ cannot make that constant of a type with a bit-field, a union, a pointer or a `std::complex` in it, or of hundreds of kilobytes. Such a type's padding stays as it is.
Refusing all of them would refuse those that have none.

**Test.** `Padding.AnEmptyTypeIsZeroWithAnyCompiler`, and `test_padding_is_cleared_under_clang` in `tests/e2e/test_one_computation.py`, whose case `bits` is expected to fail.
