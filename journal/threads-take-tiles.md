# Threads take the tiles

The protocol's thread used to start each tile, hear that it was done, and carry each face to its neighbour. That cost 4 µs a tile with
one compute thread, and 25 µs with eight. Now the compute threads take ready tiles by themselves, and a tile costs 0.5 to 1.7 µs of one
thread's time. With larger tiles and a fused kernel, Kestrel went from 43% of a plain loop to 90% on one node. The choice stands.

## What was chosen

- **The protocol lends the tiles** to a `Dataflow`, which counts what each still waits for. The dataflow has no threads or clocks
  of its own. A process serves it from its compute threads, and the simulator from its events, so both run the same logic.
- **Of two neighbours, the second to finish fills both halos**, straight from the other's memory. Neither is being computed at that
  moment, so no face has to be kept.
- **Border tiles go first.** The threads pack their faces into a few messages for each peer, and merge the partial results.
- **An order covers a stretch** of up to 16 supersteps or 50 ms, and later of four or 60 ms. The coordinator can decide that far ahead when the phases have no
  reductions. A decision that emits output or takes a snapshot ends the stretch.
- **History writes are gathered** for 50 ms, unless something waits for them.

During a resize a node goes back to handing out tiles one by one. Shadows need each face as a value, and we did not want two kinds of
shadow. So supersteps with very small tiles are slower while a resize runs.

## Measured

These are the medians and ranges of the [runs](runs/round2-compute.txt) without saves, on virtual machines of 8 cores.
"Before" is `9af6f78`, and "after" is `aa21216`.

| Share of the limit's speed | Before | After | Target |
|---|---|---|---|
| Kestrel, 1 node of 8 threads | 43% (31-47) | 90% (85-98) | 90% |
| Kestrel, 4 nodes of 2 threads | 51% (47-51) | 63% (57-73) | 90% |
| Stencil against MPI, 100 ms | 106% (102-131) | 111% (83-120) | 95% |
| Stencil against MPI, 10 ms | 86% (81-104) | 95% (94-95) | 90% |
| Stencil against MPI, 1 ms | 41% (32-65) | 70% (69-89) | 70% |
| The same, with a reduction in every step | 39% (36-56) | 73% (72-111) | 70% |

The figures above 100% are mostly noise: MPI's own time varied by up to 65% between two runs of the same size.

Several nodes on one machine were still well short of their aims. [Catching up with MPI](catching-mpi.md) found why.

## Wrong guesses

- We expected the simulator's usual scenarios to exercise stretches. Their supersteps are too long for that, so we added
  `--short-steps`, and it soon found a drain that was planned again for ever.
- The simulator takes a decision to cost no time. So it missed that a slow decision, which outlasted a rollback, brought back the
  decisions made ahead before it. That was found by reading the code.
