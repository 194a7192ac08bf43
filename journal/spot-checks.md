# Catching an undeclared halo in an ordinary run

A nine-point stencil whose author forgot `.corners = true` used to finish with a wrong answer, and only check mode would
have said so. Now every run rehearses a few kernels on copies with poison where they must not look. The checks take 0.05 s
when a phase first runs and then a thousandth of one thread's time; a kernel that is too long for that is checked once, on the
middle tile, at the price of two more runs of it. The choice stands. Poison in the real corners [was added later](bugs/a-rare-read-beyond-the-halo.md).

## Options

None of the others was built, so they have no numbers.

- **Bounds checks in views.** A branch in `at()` stops vectorising, and C and Fortran kernels use bare pointers.
- **Poison left in the real margins.** It costs nothing, but tells nobody: a NaN in the answer is not a message, an integer has no
  NaN, and a field with no halo has no margin.
- **A rehearsal on a small part of a tile.** Cheap at any size, but a kernel that indexes by its tile's list, as Kestrel's receivers
  do, would leave the small box.
- **Rehearsals on a background thread.** No superstep would be lengthened. But a job could finish before the verdict, and a legacy kernel
  with static scratch space, which is safe with `--threads 1`, would then corrupt the real run.
- **Each node checks when its own budget allows.** With 256 nodes some node is always checking, and the barrier waits for it. So all
  check in the same supersteps, one in 16.

## What went wrong

The copies have wider margins than the real tile, or a read two cells to the left would land on a real cell of the row before.
A kernel that works out its own strides then reads poison although it is correct. We first told the two apart by running it with
zeros in two different margins. A test with a field that was still all zeros was accused all the same. Now both the clean and the
poisoned runs must agree between the two margins, and otherwise only copies with the real strides count.

## Shadows

A shadow's hash now covers reductions and output. That does not catch a processor whose `sin` differs in the last bit: in the
reproduction, 4 of 1,500 sums differed, and the few supersteps of a move met none of them. Such a node has to be refused when it joins.
