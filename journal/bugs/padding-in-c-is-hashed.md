# In C, a struct's padding gets into the digest

**How it shows.** Found by a tester of the fixes for programs. A C program assigned whole structs to its globals and list items. Its numbers were right, but each run had another digest, and some jobs were stopped as impure. Sending or appending a local struct does the same.

**Cause.** Such a copy brings whatever the stack held in the struct's padding. Bellows clears that in C++, and [in Fortran that has debugging information](a-sent-item-carries-padding.md). From C it hears only a size.

**Fix, for GCC.** In C, `bellows_add_globals` and `bellows_add_list` are macros too (`detail/c_padding.h`). If the size is written `sizeof(T)`, pasting a prefix to it makes a macro's call, which gives T. `__builtin_clear_padding` then makes a mask of its members' bits, bit-fields included, and the runtime applies that as it does in C++.
At first any size counted that began with `sizeof(T)` and had that value. An independent tester of this fix gave the larger of two structs' sizes, and lost a member of the second. Now nothing may follow.
Debugging information was the first idea, but programs are often linked without it. Digests change only where padding was not zero. A size that begins with `*` cannot be pasted, and now needs brackets.

**Fix, for clang 15 and later.** It has no such builtin, but prints any struct through a function of ours. The runtime flips each bit in turn, and a bit is a member's if what is printed changes (`printed_members.cpp`).
An array is printed only by its address, so all bytes from the first one on count as values. Of 1,200 random structs, 816 got GCC's mask, and none lost a bit of a value. The first try did lose a vector's, whose format it had taken for a `long`. Now a format that is not listed ends the search.
That trial also showed that `sizeof(double[n])` did not compile under GCC. It counts as a size without a type now.

**Still open** under clang 14, which crashed as it compiled that builtin for a trial struct; under a later one, after a struct's first array; and for a size that is written in another way, such as `sizeof item` or a variable.
The preprocessor cannot tell `sizeof item` from `sizeof item * 2`, whose rest has no type. A program with `struct { double x; int id; }` makes the very same calls as one whose 16 bytes are all values, so no runtime can clear the first without harming the second. No call names the type, so such a list is also exported as bytes.

Fortran that is built with `-gsplit-dwarf` or `-g1` was seen to be like a stripped program. Its `.dwo` files are not read, since a job keeps no copy of them, and nodes could then differ.
With `-fpack-derived` the test program aborts and gives no digest. That flag also changes the module's own types.

`-ftrivial-auto-var-init=zero` was tried, as a flag to hand to every program. With gcc 12 and clang 19 it clears padding that comes from the stack, but not from the heap, and clang 14 refuses it. It would also zero every kernel's local arrays.

**What to do.** Give the struct no padding. Or assign its members one by one, and `memset` a local one first.

**Test.** `test_padding_in_c_is_cleared_and_values_are_not` and `test_clang_clears_the_same_bits_as_gcc` in `tests/e2e/test_strays.py`. For a size without brackets, `test_a_struct_that_c_assigns_whole_carries_nothing_in_its_padding` is expected to fail. `Padding.StaysOutOfTheDigestInCIfMembersAreAssignedOneByOne` passes.
