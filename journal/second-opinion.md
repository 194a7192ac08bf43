# Telling a sick node from a faulty program

A kernel that throws, crashes or hangs may do so because its node is sick or because the program has a bug, and the
two need opposite answers: go on without the node, or stop before more nodes are lost. Bellows now gives the same call to a
second node and lets the result decide. Before, one kernel that segfaulted on one tile killed all 10 nodes that it was offered, with
empty logs. Now it costs one node, and the job stops with its last save on disk and a backtrace. This still stands.

## How we knew

Four small programs showed it. One node's `std::bad_alloc` failed a job for good. One node's hung thread stopped a job for ever,
and held a healthy node that the scheduler wanted back. A segfault on one tile killed every node in turn. And a `between()` that
took 15 s ran on the thread that answers heartbeats, so each coordinator in turn was evicted for its silence.

## The rule

The first node is taken out of the job, which goes back to its last save and comes to the same superstep again.

| What happens on the second node | Verdict |
|---|---|
| The superstep ends | The first node was sick. It is named, exits with an error, and its name is refused for ten minutes |
| The call fails again | The program is at fault. The last save is written as a checkpoint, and the job stops as `failed` |
| The call is slow there too | It is probably only long. The job waits twice as long before it asks a third, and the first node joins again when its own call returns |

In ten minutes at most eight working nodes are retired, or one in twenty in a large job, and never more than half. Beyond that the
diagnosis is more likely wrong than right. The first bound was two, and it stopped a job whose three nodes really had run out of memory.

## Options

**A second opinion without a rollback** was the first wish. It needs the tile as it was before the kernel began, and only the
stuck node has that, partly overwritten. Keeping a copy of every tile in every superstep would cost all jobs for the sake of a few.

**Letting a crashed process die,** and leaving a note on the shared disk, is the usual way. It fails when a bug strikes every
node in the same superstep, as a time step that has grown too long does: nobody is left to write the save that is in their memory.
So the crashed thread stays in its signal handler for good, and the rest of the process goes on. Saved copies are checked against
their hashes as they are written, so a wild pointer cannot spoil the checkpoint unnoticed. The note is kept for the crash that does
take its process along: one on a thread that the program started itself, or one that left the heap locked.

**Catching `exit`** with `atexit` does not work. Each handler runs once, so the second kernel to exit ends the process. The library
defines `exit` and `_exit` itself instead, which also catches Fortran's `STOP`.

**Telling a hang from a long kernel by its use of the processor** fails both ways: a deadlock may spin, and a healthy kernel
may wait for a file.

## How long to wait

The default is 90 s, or ten times a node's usual work in a superstep if that is longer. (Going by the last superstep alone left a job
hanging for nine minutes, after one that had happened to take 55 s. Four times the work blamed nodes that were only slow.) A warning comes after one failure timeout.
While a leaver waits it is 67 s, which leaves it 53 of its 120 s for the recovery and its drain. Shorter would serve leavers better,
but then a kernel that is slow once, for a minute, would cost a rollback.

## A node that computes wrongly

A shadow that differs from its owner aborts the resize. That used to be all: the newcomer stayed as a spare, and the next fall back
to a checkpoint gave it tiles unchecked, so the job finished with a wrong answer. Now the pair is recorded, no recovery uses that
newcomer, and its next try takes tiles from another owner. A newcomer at odds with two working nodes is retired. A working node at
odds with two has already touched the answer, so the job stops and says so. A node that miscomputes and never takes part in a move is
still not noticed: that would need every tile computed twice.

## A wrong guess

The first version called it the program's fault whenever two nodes failed in one superstep. A rack of newcomers with older
processors would all crash in the same superstep, on their shadows, and stop a healthy job. Now a failure counts against the
program only if it keeps the job from getting any further, and newcomers do not count against the bound.

## A crash in a replay

A second failure of one call used to count against the program only in a superstep that the job had never passed. The reasoning was that
a pure kernel which has succeeded once cannot be at fault. But a crash is just what a kernel with a wild pointer does on some runs and not
on others. A storm that poisoned a tile during a replay showed it, and 3e74c6b0 wrongly answered by aiming the poison elsewhere.

| Rule | Nodes of 7 that crash, in each of 6 runs of `Trial.SoDoesOneThatFirstCrashesInAReplay` | Failing seeds of 1,000 storms with several sick nodes |
|---|--:|--:|
| In a replay, blame the node | 4, and then the bound on failures stops the job | 3 |
| One rule for every superstep | 2 | the same 3 |

So the exception is gone, and the storms poison replays again. The price is that of any other superstep: if two sick nodes crash on the
very same call, the job stops with its save on disk, and has to be resumed.

## What is left

- A kernel that gets its process killed by SIGKILL, as the out-of-memory killer does, leaves no word. It looks like any other loss.
- A call that hangs on every node is waited for, with a warning. A leaver cannot be drained meanwhile.

## A kernel that gets its process killed

SIGKILL, from the out-of-memory killer say, leaves no last words, so the job lost node after node and wrote no checkpoint. The only evidence is that it is set back in
the same superstep each time. A parent process could see the signal, but not who sent it. Stopping at the second or third time, as for a crash, would turn a run of
ordinary losses into a failed job. So the evidence buys what is harmless first: the third time, the last save is written to disk before the job tries again. The job stops at the eighth.
The count is in the record, since the coordinator is as likely a victim as any. A successor may not have heard the last order, so each setback counts as a range of
supersteps, and the ranges must overlap. Without that the count began again whenever the coordinator died, and a job of 11 nodes lost them all.

The second victim is no ordinary one: it is the keeper, which has just inherited the deadly tile and holds its only saved copy. If the replay outran the repair, the save died with it, and the job
went back to its checkpoint. With supersteps of half a millisecond that happened in 3 runs of 45. Now the job waits before that superstep until the repair is done. An ordinary loss seldom waits, since
the save had been finished by then the first time round. At first the wait could not cover a superstep that directly follows the save, because nodes repair only once they have a cursor, and 3 runs
of 45 still lost the save. So that cursor now comes with word to wait. It lengthens such a recovery by the repair, but this case arises only where a whole save takes less than a superstep.
