# Cutting a stretch short

A stretch was four supersteps at most, because nothing could end it early. Longer ones are needed to reuse cells while they are in cache, and
even four [could cost a release a rollback](bugs/a-stretch-cannot-be-cut-short.md). A stretch is now cut short by one round trip through the tree. This stands.

## The rule

The order says *brake*. Each node reports the furthest step that any of its tiles has set out for, and holds them to that. The
coordinator ends the order at the greatest answer. No tile has passed that step, and no work is thrown away. Nodes go on computing while they wait, up to their own answer.

It brakes once in a stretch, since the greatest answer is then the horizon. It does so if the stretch has lasted three times as long as expected, or at once if a resize, a leaver,
a suspension or an export waits for a boundary. The first 60 ms are never braked, so short stretches run as they always did.

## Options that were not built

- **Name a step that no tile can have reached.** A tile can be ahead of another by the number of tiles between them, so that is the horizon.
- **A leash:** tiles may run only so far beyond the last step that all have ended. That needs a tally for every superstep, which is the barrier's traffic, and a leash of four has the same bug.
- **Go back** to a step that all have passed. Tiles keep no earlier state.

## What else had to change

- A save that was ordered for the old horizon is dropped, and ordered again. No tile has reached its step.
- Cursors beyond the new horizon are issued again, perhaps under another layout. So a node keeps the one that was issued last, and a shadow runs none that a cut could still take back.
- A specimen or a fingerprint that was to be taken in the part that is left out is chosen again.

## One executor

At rest the threads took tiles from the dataflow. In a resize the protocol made a task of each kernel, with its own code to look at a tile, copy its pins, absorb faces, compute, hash and catch errors.
Now the protocol *assigns* such a kernel to the same dataflow, and the same loop and code run it.

What still differs is who chooses the next tile. In a resize, in an audit of a short stretch, and for kernels of over 0.1 s on several threads, the agenda does. It decides from the feeds, the shadows and the deadline, which only the
protocol's thread may read, and every face must pass through there to be logged for a shadow. So nothing is skewed in a resize.

| Option | |
|---|---|
| The dataflow chooses more often. As a first step, audits became *probes* in every stretch | It changed the timing of every simulated run, and 5 of 2,587 tests then failed: one stall of 2.3 s, one late leaver in a storm, one script that waited in vain for a second rollback, one that found too few saves, and one open bug that no longer showed. Their causes were not looked for. Probes now serve only stretches that can be skewed |
| Tiles that do not move stay lent | Not built. It would spare them their faces, and is the way to skew in a resize |
| **Assignments** | The logs of 300 simulated seeds are the same, line for line |

The simulator queues assigned kernels and other tasks in one line, as before. A real thread turns to a waiting task as soon as its kernel ends, so a seed may be revived a few kernels sooner.
