# Built by clang++, a program without globals hashed a byte of the stack

**How it showed.** With `-O0` its digest differed from run to run, and `create` mostly refused it.

**Cause.** An empty struct is one byte of padding, and only g++ can be asked to clear padding.

**Fix.** An empty type's byte is zeroed with any compiler.

**Test.** `Padding.AnEmptyTypeIsZeroWithAnyCompiler`, in `tests/unit/grid/padding_test.cpp`.
