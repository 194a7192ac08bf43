# A time loop that reads as it did

With `between()`, a time loop had to be rewritten as a state machine, since only the globals survived from one superstep to the
next. Now the body of an iteration is straight-line code. It runs once, on the coordinator, on a stack of its own (a *fiber*) that
pauses in each `run()`. After a failure it is replayed from its top, with recorded reductions. A decision costs 1 µs that way, against
17 to 150 µs if the body is replayed for every superstep. It still stands.

## How to pause the body

| Way | What it costs | Why not |
|---|---|---|
| Replay for each superstep, and leave by an exception | 17 µs in an iteration of 4 or 100 supersteps, 150 µs in one of 10,000 | A slow solve in the body would be repeated for every later superstep, and Fortran leaks its arrays each time |
| C++ coroutines | Not built | `co_await` in every function on the way down, and nothing for C or Fortran |
| A thread | Not built | Two wake-ups a superstep on a machine whose cores are all computing, and the simulator has no threads |
| A fiber | 1.0 to 1.4 µs | |

The first is still there, as what happens whenever the fiber that is kept stands elsewhere than the question asks. That keeps the
decision a pure function of the cursor, so the protocol and the simulator know nothing of fibers. The figures are processor time for
10,000 decisions, asked of one engine or of two in turn. They include a new stack for each replay, which is most of the 17 µs.

The first plan had every node run the body, as MPI ranks do. But nodes need only the phase and the globals, and a coordinator can look
ahead for them through supersteps without reductions. One copy of the body also means one place where it can be slow, or crash.

## What is recorded

The cursor carries a *trail*: the globals at the top of the iteration, the reductions since, and two hashes of the course taken. A
program with `between()` is a loop whose iterations have one superstep, so its trail holds only the next phase's name. We record every
reduction and not only those that were read, because the body may read one later, on another node.

Reading a cell takes a superstep of a hidden phase. Attaching the read to the superstep before would be free, but would mean running the
body past a `run()` before that superstep has begun.

## Kestrel

One iteration of the inversion was the obvious unit, and the wrong one: its trail would grow with the shots, and an export would wait
for hours. An iteration is one shot, and each time step of a pass calls `allow_export()`. `--steps` can end a job in the middle of a pass,
which is what `stop_after()` is for. Its digests are the same as with the state machine.

## Amending

A finished job's last decision was "stop", so the new program has to be asked again. We first meant simply to replay the last iteration.
That is wrong for the common loop that shortens its last time step to land on the end time: the replay would count a whole step that
the fields never took. So the replay is believed only if its phases and globals match the hashes, and otherwise the next iteration begins.

Inside an iteration there is no such way out. The phases must match, and the globals are put back to those that the tiles have seen.

The history drops output for supersteps that it has seen before. After an amendment that would have hidden the new program's first
lines, whenever the old one had run beyond its checkpoint. The `amended` event now winds that mark back.
