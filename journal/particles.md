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

## Speed and memory

**The targets are missed:** to be as fast as MPI with an even cloud, twice as fast with a skewed one, and within five times the particles' memory.
These are whole loops at `80ad6115`, with default tiles and saves, on 4 pinned cores of a virtual machine with 32 and a load of 60 to 110. The twin's own times vary twofold.
Memory is the greatest sum over all processes, with the last checkpoint. The particles take 107 and 641 MiB. A last argument below 1 skews the cloud.

| `pic` | MPI, 4 ranks | 1 node × 4 threads | 4 × 1 |
|---|---|---|---|
| `1024 2000000 100 1` | 2.9, 2.0, 1.3 s; 193 MiB | 4.1, 2.3, 3.6 s; 646 MiB | 5.1, 3.6, 4.8 s; 983 MiB |
| `1024 2000000 100 0.99` | 6.4, 3.5, 3.5 s; 195 MiB | 4.8, 3.3, 3.8 s; 728 MiB | 5.1, 5.2, 4.3 s; 953 MiB |
| `2048 12000000 30 1` | 3.8, 4.7, 5.2 s; 753 MiB | 8.9, 8.8, 8.9 s; 3,471 MiB | 4.7, 4.6, 5.3 s; 3,607 MiB |
| `2048 12000000 30 0.995` | 4.6, 6.8 s; 753 MiB | 8.1, 8.5 s; 3,705 MiB | 6.5, 7.7 s; 4,888 MiB |

The last case's third run is left out, since another job shared its cores. Default tiles are long along x, so they spread these clouds without much balancing.
With `1024 2000000 600 0.99` on `--tile 16,1024`, balancing moved tiles twice as the cloud went by, but four nodes took 28 s, against MPI's 15.
Where the time goes has not been measured.

The worst gap was memory over many saves. The pool keeps spare buffers by their exact size, and a list has another at every save, so its spares were never used again.
The pool now frees those that nobody has asked it to keep whenever it meets a new size. In one run of `1024 2000000 100 0.99` with `--save-every 20`, that took the peak
from 1,528 to 573 MiB on one node, and from 2,815 to 971 on four. The times rose from 5.9 to 6.4 s and from 5.7 to 7.0, which is within the noise.

## What is left

- An item can go only to a neighbouring tile.
- Default tiles know nothing of the particles, and a tile is never split. A cloud within one tile runs on one thread.
- The Python module has neither call.
