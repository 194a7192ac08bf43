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

## Two executors, still

At rest the threads take tiles by themselves. In a resize the protocol hands out each kernel. We meant to keep only the first, and did not.

The second executor serves resizes, audits, and kernels of over 0.1 s on several threads. There the agenda decides from the feeds, the shadows and the deadline, which only the protocol's thread may read, and every
face has to pass through the protocol to be logged for a shadow. Inside the dataflow that would be a second mode with the same code.

Audits were moved into the dataflow as a first step, as *probes*. They now serve only stretches that can be skewed. Using them everywhere changed the timing of every simulated run, and 5 of 2,587 tests then failed: one stall of 2.3 s, one late leaver in a storm,
one script that waited in vain for a second rollback, one that found too few saves, and one open bug that no longer showed. Their causes were not looked for.
