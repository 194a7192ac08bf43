# The same bits on every node

Two nodes that compute the same tile must get the same bits, and four things in ordinary C++ can break that: cells left
unwritten, fused multiply-adds, padding in structs, and the order of a sum. We clear buffers before a kernel writes them,
which costs 2-4% on the lightest stencil, build a version for AVX-512 only on request, clear padding, and add exactly across tiles. This
still stands. Libraries and processors that differ are [a later entry](one-computation.md).

A shadow must match its owner, and a replay the first run. Four things could break that in a program
that looks correct.

## Cells that a kernel does not write

`writes(f)` gives the kernel a recycled buffer, which holds some other tile's old values. A loop that
skips the grid's edge would then give results that depend on the order of the tiles.

We could clear the buffer, copy the old values in, plant markers in some cells, or trust the kernel. We
expected clearing to be too dear. But the buffer is the one that the previous tile has just read, so it is in
the cache. On a 7-point stencil, the worst case, `grid-bench` gave 430 against 440 Mcell/s with 32^3 tiles,
and 536 against 559 with 64^3. So `writes` clears. `overwrites` does not, and check mode tests its promise.
Markers would catch only some faults, so we did not build them.

## Vector width

The plan was three versions of each kernel: plain, AVX2 and AVX-512, with `-ffp-contract=off`. A test of a
complex multiply showed g++ 12.2 emitting `vfmaddsub231pd` for AVX-512 in spite of that flag. Nodes with
and without AVX-512 would have disagreed. The AVX2 target has no fused instructions for the compiler to
pick, so there are two versions, plain and AVX2.

Once skewing kept cells in the cache, the width began to matter, and `BELLOWS_VECTORISED_512` was added for single functions. There were three ways to choose it:

| Who chooses | |
|---|---|
| The job, as for AVX2 | A job that was created on a machine with AVX-512 would refuse the older nodes that it takes today |
| Each node, for every kernel | Fused complex products would change the digests of programs that work today |
| **Each node, for marked functions** | The author vouches for them, and the door's probe tile and the audits compare the versions |

Kestrel keeps real and imaginary parts in fields of their own, and its three versions give one digest.

## Padding

Zeroing buffers is not enough: assigning a struct may copy the padding of a temporary on the stack. So
after each kernel the runtime clears the padding of the fields and lists that changed, and of the globals,
with `__builtin_clear_padding`. Fields of plain numbers pay nothing. Only g++ has this builtin: for clang++, see [its page](bugs/clang-hashed-a-byte-of-the-stack.md).

## Sums

A fixed-point accumulator that spans all doubles takes 272 bytes, which is 2.7 MB for an array of 10,000, in
every tile's partial and on every link of the tree. So a sum keeps only the limbs that it needs, and is added
in that form. 10,000 sums took 172 KB after 250 additions, and adding one tile's took 0.29 ms
(0.55 ms before the sums were written in batches). Zeros take
2 bytes each. The test for rounding is the processor itself: for two terms, the exact sum rounded once must
equal `a + b`.
