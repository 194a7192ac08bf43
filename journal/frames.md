# Stored frames

**Problem.** A port of reverse-time migration (128³, 400 steps, 100 frames) had to keep its frames as a field's width. Tiles were then
cut as if all frames were in use, storing one saved them all again (5,017 MiB in ten saves, against 1,818), and they had to fit in memory.
A shot took 2.3 to 2.8 s on one node, where OpenMP took 0.5 to 0.6.

**Choice.** Each frame of each tile is one more piece of that tile, with a version of its own. Its bytes are an immutable blob on the
node's shelf, which the live tile shares with its saved copies. **It stands.**

That needed no new rule in the protocol. A piece whose version a keeper holds was already not sent again, the shelf already spilled
its oldest blobs, and checkpoints already listed pieces. The oldest frames are also the ones that a backward pass wants last.

## Who names the frame

| Option | Why not, or why |
|---|---|
| The kernel: `tile.read(past, n)` | The most flexible. But the disk would be read inside the program's code, where a failure looks like the program's. And a rehearsal in another process could not know which frames to take along |
| A function of the globals | More user code to guard, and awkward in C and Fortran |
| **The loop: `loop.run(phase, n)`** | The frame is an ordinary field while the kernel runs, so check mode, spot checks and boxes needed only new messages. A wrong number is found on one node, before any tile has run |

The number follows the globals, as the name of a cell does that the loop reads. The price is one frame of a set in a superstep.
A time derivative of stored frames must be stored itself, or be made from two loads.

Devito has `TimeFunction(save=n)` with a `ConditionalDimension`, which is also one index for all saved fields of a step.

## Sharing has a price

A live field and its saved copy are separate, so a damaged copy is mended by the next save. A frame has no such original.

- A rollback does not check frames, since that would read the whole scratch. Each is checked when it is loaded, sent or written.
- A blob remembers that it was found damaged. Its tile then fails at once, and the recovery uses the keeper's copy while there still is one.
  Without that, the tile would have gone on, and every later checkpoint would have failed.
- A kernel that loads is lent the blob itself. The hash is taken after the kernel, so that it also finds a stray write.

## Shadows

A seed carries the stored frames as bytes, and they are never computed or hashed again: the tile's hash has a running sum for them.
A frame that is stored *while* a shadow follows is stored by the shadow's own run of that kernel. To send it instead would cost a frame on the link,
to save a copy within the cache. A specimen for an audit has only the frame that its superstep loads, and the hashes of the others.

## What is left

- A tile crosses the network whole, frames and all, so only as many are on their way as fill a sixteenth of the memory. Streaming piece by piece would lift that.
- Plans and estimates count all of a set's frames from the start, stored or not.
- Nothing is read ahead from the scratch, though the loop's decisions are known some supersteps early.
- Every checkpoint writes every frame again.

## Speed

**The target, to be within 10% of the OpenMP twin, is missed.** These are three runs of `timeout 95 bench/run_limits.py rtm-twin` at `5c955f99`, with default saves,
on 4 cores of an otherwise idle virtual machine with 32 (AMD EPYC, family 25, model 1). Each cell has Bellows's ms a superstep, the twin's, and their ratio.

| `rtm` | Nodes × threads | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| `128 400 3` | 1 × 4 | 1.97 / 1.12 = 1.75 | 1.79 / 1.09 = 1.65 | 1.81 / 1.77 = 1.02 |
| `128 400 3` | 4 × 1 | 2.89 / 0.999 = 2.89 | 2.85 / 0.964 = 2.96 | 2.59 / 1.00 = 2.58 |
| `320 320 1` | 1 × 4 | 24.2 / 26.7 = 0.91 | 21.6 / 17.8 = 1.21 | 29.2 / 21.9 = 1.33 |
| `320 320 1` | 4 × 1 | cut off | 26.1 / 16.8 = 1.55 | cut off |

The two ratios that meet the target come from the twin's slowest runs. The times are noisy, and during run 3 the virtual processors waited for the host's.
Run 2 took 92 s, and the others reached the limit of 95 s before their last case ended. Every job that ended gave the twin's answer. Where the time goes has not been measured.
