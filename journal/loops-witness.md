# The loop's witness

## The problem

A loop that keeps state on the heap or in a library is right alone, and wrong after a takeover. No watch on memory can tell that from a cache. But a decision that depends on it differs from that of a process which has run only `main()`.

## The options

| Way | Cost of a tiny iteration | |
|---|---|---|
| A new process for each decision | 3.6 ms | It also replays its iteration from the top, which is quadratic for Kestrel |
| A new process for each iteration | the same | A takeover replays its iteration from the top, so one copy that follows it stands for all takeovers in it |
| The same, beside the job | a core | Saves, lines and snapshots would all have to wait for it, and it could not keep up with short supersteps |
| **One copy that is rewound for each iteration** | see below | |

**Rewinding** (`src/node/state/rewind.cpp`). The copy protects all its memory, keeps each page before its first write, and puts those back. New memory comes from an arena that is treated alike. Any system call that could leave other state ends the copy.
That iteration then gets a new process, so none goes unchecked. A copy that rewinds can only acquit: a difference is tried again in two new processes.

## Telling state from the world

A difference used to count only if it recurred in the live process. That ran the loop's side effects twice, and missed state that a call uses up. Now the last copy is made blind instead (`Sight`, in `faked_world.hpp`).
It ends with no verdict if it reads a file that has changed during the iteration, as a flag file or a scratch file has. Whether a new output was there, or a rename or a command worked, is tried both ways. For a difference in lines alone it may not read a clock either, since a replayed superstep takes no time in any copy.

The verdict is certain, and is not tried on another node. That node would lack the state, and so succeed with a wrong answer.

## Cost

Seconds on five cores of a machine with a load of about 40 on 32 cores. Jobs had two nodes of two threads, and ran three times.

| Run | With `--unchecked statics` | By default |
|---|---|---|
| `kestrel --grid 64,64,64 --steps 600`, as a job | 2.3 to 3.0 | 2.6 to 2.7 |
| The same alone, twice | 2.6 to 2.8 | 2.8 to 3.1 |
| `heat 32 10000`, as a job | 4.0 to 4.8 | 6.3 to 6.8 |
| The same alone, twice | 0.3 to 0.4 | 1.7 to 1.8 |
| `heat.py 32 2000` alone, once | 2.7 | 6.5 |

So a decision costs 0.14 to 0.25 ms more, most of it in waking the copy and being woken. An iteration in Python costs 2 ms.

What the loop sets up at first use is set up again in every iteration, and the log warns if that takes over 0.1 s. A node that takes over in mid-iteration replays it twice. Under a sanitizer no copy can rewind.

## Landmarks

These have since gone, since [the freeze](the-freeze.md) refuses any change to the heap. Commit e699a4ad has the code.

The rule was taken to be sound. It is not for [state that a takeover loses before its first use](bugs/heap-state-can-be-lost-before-it-matters.md).

| Way | |
|---|---|
| Stop a loop that writes to the heap | That stops every cache and buffer |
| Carry the bytes to the successor | They hold addresses, and no check may write to the program |
| Replay the whole job's loop at a takeover | Sound, but its time and its record have no bound |
| **Replay the few iterations that changed a new place** | `state/landmarks.cpp` |

A copy that rewinds has each page as it was, so it knows which words an iteration has changed. It first uses up the heap's free blocks, or the runtime's own allocations would look like news.
What every iteration changes is no landmark, so most programs have none. The copy with a past is a second witness, and not the only one: it would agree with a successor that had counted one alarm of two.

## What it misses

An iteration that [no copy can run](bugs/a-dump-hid-the-loops-state.md). After sixteen of those in a row, or one that runs out of time, copies are tried only within 2% of the time.
[The manual](../docs/variables.md) lists the blind copy's gaps. Kernels are not covered: a fresh copy for each call costs ten times the run.
