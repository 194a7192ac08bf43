# Grids as real codes have them

A ported code needs walls, staggered fields, and arrays whose strides are the ones that its Fortran routines declare. We chose
to give every tile what an MPI rank has: a dense array with its own ghost cells, and both ends of a staggered dimension. Rules for
the edges run as part of each kernel and keep no state. What decided it: a real kernel on the old padded arrays gave wrong numbers,
and took 2.4 times as long when copied in and out. Now nothing is copied, and the protocol did not change at all. This stands.

## Who owns a staggered point

- *One owner.* Each tile has its lower faces, and the last tile one more. Nothing is stored twice. But an MPI kernel loops to
  `x_max + 1`, so it would write into its halo, and would need a halo just to read its own upper face.
- *Both neighbours*, as in AMReX and in most MPI codes. Chosen. Every tile has the same shape, and kernels run unchanged. The
  price is one more layer in each staggered dimension, and a sum has to leave that layer out. Files take the upper tile's copy.

Only the second was built. At first nothing checked that two copies agree, as a job is deterministic either way. That was a mistake.
In a trial port, a loop over the tile's box in place of the view's gave a wrong answer, and even check mode passed it.

- *Send the shared layer with each face.* But a staggered field often has no halo, and so no face, and it would add to every exchange.
- *Compare in checkpoints.* That is ten minutes late, and misses a program that runs by itself.
- *Add a hash of each lower seam to the superstep's total, and subtract one of each upper seam.* Chosen. It needs no message and no
  change to the protocol. It names the field but not the place.

The same port showed that gfortran, unlike gcc, vectorises `exp` and `sin` without `-ffast-math`. The vector versions round differently, so
a cell's value depended on whether it lay at the end of its tile's row. The installed flags now turn that off.

## When the edges are filled

We first meant to fill them where halos are filled, after a field changes. Then a rule could not depend on the step or on another
field, as an inflow or a free surface does, and the ghost cells would be state that a moving tile must carry. So they are filled
just before each kernel that reads them. That also puts them inside the spot checks, for nothing.

A function that leaves a ghost cell alone, or reads one that is filled later, would see what an earlier phase left there, but not
after a restore. So the cells are first reset to the `outside` value. A property test draws layouts, halos, rules and tilings at
random, and compares them with a plain loop; it passed 2,000 cases on its first run.

## Margins as scratch

Hydrocodes compute into their ghost cells and read them back in the same kernel. That is harmless for a field that the phase changes,
because its halo is filled afresh, so it is allowed. It is also why the `outside` value is written again after every change.
Across x that is one cache miss for each row, and took 8% of the time of the elastic example. Prefetching made it 3%.

## Fortran

The module is written over the C interface, in standard Fortran 2018, with no compiler's descriptors on the C side. Kernels are
ordinary procedures. A Fortran field always has the margin that it asks for and no other, since a routine that declares its own
bounds cannot be told of a wider one.

OpenMP could have been warned of, or switched off by `OMP_NUM_THREADS`. The variable would also slow the program's set-up, and does
not stop a `num_threads` clause. So each thread that calls the program sets its own limit of active levels to zero.

## The elastic example against MPI

On a quiet machine, 271³ cells, eight cores, 200 steps, 17 ms between exchanges; each figure is a share of MPI's speed, in three runs.

| Tiles | One node of 8 threads | 8 nodes of one thread |
|---|---|---|
| automatic, about 440 | 0.82, 0.89, 0.91 | 0.47, 0.53, 0.54 |
| 271 × 34 × 34, 64 of them | 0.95, 0.95, 1.00 | not measured |
| 271 × 68 × 68, 16 of them | 0.86, 0.86, 1.01 | 0.64, 0.64, 0.68 |

The example now asks for the second row. The aim was 90% at 10 ms; we did not measure at 10 ms, and across nodes we miss it by far. In
a profile of four nodes on a busy machine the kernels had 63% of the samples and copying memory 11%. How the rest of that gap
divides between halos, the first save and fresh memory is not known.

## Wrong guesses

- That check mode covered edge functions because it rehearsed them. It ran them on the real tile first, and AddressSanitizer caught
  the very read that the test had planted for check mode to find.
- That a built-in rule needs no care. Working out two addresses for each cell made one extended field cost 4% of the example's time.
