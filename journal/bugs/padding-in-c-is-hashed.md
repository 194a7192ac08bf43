# In C, the padding of a struct that is assigned whole gets into the digest

**How it showed.** Found by a test that tried to break the fixes for programs. A C program assigned whole structs to its globals and list items. Its numbers were right, but each run had another digest, and some jobs were stopped as impure.

**Cause.** Such an assignment may copy whatever the stack held into the struct's padding. In C++ Bellows knows the type, and clears that. From C and Fortran it hears only the size.

**What remains.** Nothing tells padding from values in plain bytes, so a fix needs a new call with which the program describes its structs, and would not help a program that does not use it. None was added.
Assign the members one by one, as `bellows.h` now says, or give the struct no padding.

**Test.** `Padding.StaysOutOfTheDigestInCIfMembersAreAssignedOneByOne`.

**Closed as a limit,** under [line 2 of the contract](../../docs/limits.md#2-a-kernel-keeps-to-its-declared-cells-keeps-no-state-and-leaves-no-stray-bytes-in-padding). `-ftrivial-auto-var-init=zero` was tried, as a flag to hand to every program. With gcc 12 and clang 19 it clears padding that comes from the stack, but not from the heap, and clang 14 refuses it. It would also zero every kernel's local arrays.
