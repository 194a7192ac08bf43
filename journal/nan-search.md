# The search for negative NaNs

**The problem.** [The sign of a NaN is made positive](bugs/the-sign-of-a-nan.md) in all that a kernel leaves. That took a second reading of every written cell, after the whole tile, with a call of `wmemchr` for each row.
A tile of Kestrel's has 17 MB, so the cells had left the core's caches by then. On whole tiles it cost up to 40% of a superstep, and whole tiles are what a resize runs on.

| Option | |
|---|---|
| Search only after the flag for invalid operations, or once a NaN is known | Free, but unsound. `land = -NAN` raises no flag, nor does a NaN from a table or made of bits |
| Normalise only where cells leave a tile: hashes, saves, faces | A kernel can see the sign, through `copysign` or Fortran's `SIGN`. A restored tile would then differ from the one that it replaces |
| A thread that searches beside the job | The same traffic to memory, and the next superstep would have to wait for it |
| **Search every cell, but while it is in the cache** | The guarantee is unchanged |

**What was built.**

- A phase with `any_box()` is called on *slabs* of a tile, of about 200 KiB, and each is searched at once. The tripwire in the corners, which a box of a sweep lacks, works in slabs.
- The search takes a plane at a time, with the widest vectors that the node has, and overlaps the last of each row. Cells of a struct are taken apart only in a row where it finds something.
- A field that was only swapped, or that the call never asked for, is no longer searched, and a sweep no longer searches a whole tile again for each superstep that appended to a list.

Kestrel on whole tiles, 2 GiB, eight busy cores of Zen 5, went from 37-43 ms a superstep to 27-31, and skewed from 30-37 to 23-26. That is one run each. The search is now 2 to 4% of a profile.

Phases that reduce were cut too at first. A tester's maximum over an ocean then became NaN, since `MAXVAL` gives that for a slab that is all land, and no check had drawn such a box.
They stay whole now, and the check at a phase's first run also tries the very slabs that it will get.

A phase without `any_box()` cannot be cut. Its tile, like that of one which reduces, is searched once it returns, from whichever cache holds it. For a tile larger than the cache **that is still a pass over memory.**
