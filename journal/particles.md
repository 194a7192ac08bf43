# Particles

**Problem.** Lists could not cross tiles. A port of the Parallel Research Kernels' PIC passed its leavers through a field with a fixed number of slots in every cell.
It sent the empty slots too, failed if the number was too small, and took 3.5 GiB for 137 MiB of particles.

**Choice.** What a kernel sends, and the ghost cells that it accumulates, wait in one more list of its tile and ride in that superstep's faces.
The loop then runs a superstep that delivers them. **It stands.**

That needed no new rule in the protocol. A save, a checkpoint or a seed of the superstep between has that list, and a tile that is restored gives its faces afresh.
Shadows and audits are given the faces anyway. A rehearsal compares the list like any other, so an impure item is found.
AMReX calls the two operations `Redistribute` and `SumBoundary`.

## When things arrive

| Option | Why not, or why |
|---|---|
| Within the same superstep | A second exchange in the middle of it. Every executor, the shadows' feeds and the specimens assume one |
| At the start of whichever superstep comes next | It saves a superstep. But a snapshot, an export, the job's end or a halo of the sum would see things half-way, and each would need a delivery before it. An export may come after any iteration, so a loop of one phase would gain nothing |
| **In a superstep of their own** | When `loop.run` returns, the state is whole. Only a checkpoint can fall between the two |

These were weighed, and only the last was built. For such a checkpoint, `amend` refuses a program that would not deliver the same things, and `export --anywhere` lists the items with their senders.

## The order of a sum

A staggered point between two tiles is in both, and both must come to the same bits. If each added its neighbours' terms to its own, the order would differ.
So a tile's own term takes its turn among the 27, by offset. That costs a pass over the field.

## What is left

- An item can go only to a neighbouring tile.
- Default tiles know nothing of the particles, and a tile is never split. A cloud within one tile runs on one thread.
- The Python module has neither call.
