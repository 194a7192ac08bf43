# The sign of a NaN changed the digest, or stopped the job

Found by an independent tester of the compute path.

**How it showed.** An ocean model with NaNs for land had another digest with AVX2 than without. With `any_box()` it was stopped as the program's fault.

**Cause.** Of two NaNs, x86 gives the first operand's, and a negation makes one of the other sign. The compiler orders operands as it likes, and differently in a loop's vector body and its tail.

**Fix.** `grid/tile/normal_form.hpp` treats that sign as it treats padding: after a kernel, a NaN with no payload is made positive, in cells, lists and rehearsals alike. It costs one search of each row that a kernel has written, [while that is in the cache](../nan-search.md).

**Rejected.** To ignore the sign only in hashes would leave exports and gathered values differing. To make all NaNs one would destroy payloads, and integers that a program keeps in a real field. So where NaNs with *different payloads* meet in one operation, the compiler still chooses between them.

**Test.** `NormalForm.*`, in `tests/unit/grid/normal_form_test.cpp`.
