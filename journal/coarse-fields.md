# Coarse fields, and long iterations

**Problem.** A port of NAS MG had to keep every level in a field of full size, or in lists. Class B took 3.1 to 10.3 s on four nodes, against 1.2 under MPI.
Its bottom level went through an array sum and the globals, which allowed at most 4,096 tiles. And the 128th such sum in one iteration
stopped the job, after it had retired a healthy node. 12,000 scalar reductions took 6.3 s at 10 an iteration, and 18.1 s in one.

**Choice.** A field may be coarsened by a factor, on the same tiles. The loop can gather and scatter one. An iteration's results leave the
cursor, and go only where a replay could need them. **It stands.**

## Levels

OPS has datasets of a fraction of a block's size, and AMReX coarsens a level's boxes while keeping their owners. Both keep restriction local, as this does.
One function, `points_of`, maps a tile to a field's points, and halos, edges, seams and checks already went through it for staggered fields.
So they needed no change. A level with a tiling of its own would need moves, saves and halos between tilings.

There are no built-in operators. NAS MG, cell-centred and vertex-centred schemes each have their own weights, and each is a few lines in a kernel.

The default tiling cuts only into counts that leave tiles within an eighth of each other. Twelve tiles across sixteen coarsest cells would have one or two each, and all have the memory of the largest.

## Gathering

| Option | Cost |
|---|---|
| An array sum, as the port did | Every tile zeroes, encodes and merges the whole array: tiles × cells |
| **Each tile's own part in its partial** | The cells, and 48 bytes a tile. A test gathers from 100,000 tiles. It serves lists too, and so a shot record |

A scatter follows the globals in the cursor, in parts of 512 KiB, because a saved cursor must fit in the ledger.

## Where an iteration's results are kept

A new coordinator runs the body again from its top, so it needs every result since then. They all went in the cursor, with every superstep.

| Option | Why not, or why |
|---|---|
| Send only the new entries, and let every node add them up | A newcomer must catch up before it may hold a save, and the cursors of saves are in every order too |
| Files in the job's folder | A recovery from memory would depend on the shared disk. And deleting them safely means knowing every save and checkpoint that anybody holds |
| A list on one tile | Saved and moved for nothing. But the results of a save's own superstep are not in it yet, and a coordinator cannot read a tile between supersteps |
| **Chapters, named by a hash, with the first tile's copies** | A superstep carries at most 512 bytes of results. The two holders of that tile fetch what is new at each save, and their copies count only then |

These were weighed, and only the last was built. Chapters are enclosed in a manifest, in a succession, and in the inventory that a recovery asks for.
The simulator's `--long-iterations` has coordinators crash and leave around all three.

**It is not without a limit.** One message may hold the chapters of three saves, so one iteration may have 44 MiB of results: 1,400 gathers of 16³, or about two million scalars.
That is [still open](bugs/an-iteration-can-outgrow-its-record.md). A job that passes the limit stops at once, and no node is blamed.

## Speed

**The target, class B on four nodes in at most 1.25 times MPI's time, is missed: it takes 3.4 to 4.2 times.**
These are three runs of `timeout 95 bench/run_limits.py multigrid-twin` at `5c955f99`, with default saves, on 4 cores of an otherwise idle virtual machine with 32 (AMD EPYC, family 25, model 1).
The twin has 4 ranks that talk through shared memory. Each cell has Bellows's ms a superstep, the twin's, and their ratio.

| Class | Nodes × threads | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| B | 1 × 4 | 10.6 / 4.37 = 2.42 | 5.08 / 2.63 = 1.93 | 32.0 / 5.66 = 5.65 |
| B | 4 × 1 | 34.3 / 8.14 = 4.20 | 9.69 / 2.86 = 3.39 | 20.9 / 6.08 = 3.44 |
| C | 1 × 4 | 32.3 / 27.1 = 1.19 | 21.6 / 20.4 = 1.06 | 46.0 / 34.7 = 1.33 |
| C | 4 × 1 | cut off | 30.5 / 17.9 = 1.70 | cut off |

The times are noisy: the twin's own vary threefold in class B, and during run 3 the virtual processors waited for the host's.
Run 2 took 58 s, and the others reached the limit of 95 s before their last case ended. Neither memory nor where the time goes has been measured.

Every job that ended gave the twin's norm, to a relative 1e-11. `multigrid` gave the published norms of the classes S and W, and its twin those of S, W and B. The others are unchecked against the published ones.
