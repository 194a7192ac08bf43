# Built by g++ 12, a struct with a long array in it lost real values

**How it showed.** Found by writing programs from the documents. The globals held eight sources, each a `double` and an `int`, then a count and a time.
Kernels saw the first source's strength as 0, and the job finished with a wrong answer. So it was with cells and list items. One process, check mode and a cluster all agreed on it.

**Cause.** Bellows zeroes the unused bytes between a struct's members, with the compiler's `__builtin_clear_padding`. For an array of over 64 bytes whose items have such gaps, g++ 12 makes a loop, and then loses its place.
It clears the gaps of later members at the array's start, in real values.

**Fix.** The compiler is given the struct inside a union, for which it makes no loops. Of 300 random structs, 152 lost values before and none does now, and none keeps any padding.
A struct of a megabyte with such gaps takes 5 s longer to compile. **Results of an earlier build are wrong if the program has such a type:** rebuild it, and run it again.

**Test.** `Padding.NoValueIsClearedAfterALongArray`.
