# clang++ 14 took a zero that a member's constructor wrote for padding

**How it showed.** A test of [an earlier fix](clang-hashed-a-byte-of-the-stack.md) gave a cell a dual number, which can be made from any plain number. Its slope was zeroed after every kernel, and the job finished with 64 for 640.

**Cause.** Under that compiler, padding is found by initialising a struct with ones in each member, and seeing what stays zero. The member's own constructor took the ones, and wrote a zero slope. That fix had begun to use this method for ordinary structs.

**Fix.** The struct is initialised twice, amid zeros and amid ones. Only a bit that follows its surroundings both times is padding.

**Test.** `duals` and `overlong` in `test_padding_is_cleared_under_clang`, in `tests/e2e/test_one_computation.py`.
