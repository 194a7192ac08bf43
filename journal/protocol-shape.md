# The shape of the protocol

Nodes come, go and die at any moment, and most bugs in similar runtimes are messages that straddle such a change. So every
message carries its sender's whole state, the job keeps one record in etcd, and a recovery asks the nodes what they hold
instead of remembering. These choices were made on paper, and no number decided them. They all still stand.

The first commit that did the main job from start to finish is
`527af915e1e92ac73ce60e32a39037a0e38d1438`, tagged `baseline`.

## The problem

Nodes come, go and die at any moment, and the tree that carries the barrier changes with them. Most
recorded bugs of other malleable runtimes are reductions that straddle such a change. These choices were
made on paper, before any code, and only the chosen side of each was built.

## State, not events

Every message between coordinator and nodes carries the sender's whole state, and every part has an
`advance()` that does what its state now allows. A tally is tagged with the *shape* of the tree that it was
summed over, and is sent again when the shape changes. So the tree can change in mid-superstep, and nothing
needs a two-phase switch. The alternative was to change the tree only at boundaries. That would have made a
release wait for an 18 s superstep to end.

The price is work on every `advance()`, which showed at 2,400 nodes: see
[control-plane-at-scale.md](control-plane-at-scale.md).

## One record, and no leases

The ledger holds one value, swapped on a stamp that is never reused. A deposed coordinator can then decide
nothing, so no lease is needed, and nodes never talk to etcd while all is well. Supersteps and saves are in
the *order*, which does not touch the ledger.

A recovery does need the ledger. A node that dies while etcd is away stops the job until etcd is back.

## Recovery asks, and does not remember

The coordinator does not track who holds each copy. After a loss the nodes say what they hold. That costs
one round up the tree, and makes a new coordinator's recovery the same code as an old one's.

## Faces are sent before they are asked for

Which halos the next superstep reads is known only after the barrier. Sending them then would put the whole
exchange on the critical path: about 0.3 s of a 4 s superstep on the testbed. So a tile sends the faces of
every halo field that it changed, the moment it finishes. A field that is written often and read through a
halo rarely pays for that.

## A seed does not wait for a boundary

The starting design adopted a plan at a boundary, and checked each shadow in the superstep after its seed.
By arithmetic that is up to 17 s for a doubling whose bytes need 4 s. Instead seeds start at once, and the
owner computes unseeded tiles last, so that a seed predates the current superstep and is checked in it.
Measured, 26 to 52 nodes, at three moments of the superstep: in use after 7.9, 8.8 and 6.3 s.
At full size the worst of three was 10.2 s, which misses the aim of 10.

## Waves overlap

A newcomer's share needs about three supersteps on its link. With one wave at a time, a node that arrives
just after a wave began would wait for six, which is 24 s. So several waves run at once, on different
tiles: four at first. `--max-waves 1` gives the other design; it was not measured. With dribs from 26 to 47 nodes, the
slowest was in use after 13.1 to 16.5 s in four runs. At full size, on later code, it was 24 s.
[Catching up](catching-up.md) has the causes, and why there may now be 16 waves.

## Wrong guesses

- That a newcomer could simply be taken into the barrier when a drain slows the job. A crawling one then
  stalled a superstep by 15 s in the simulator. The coordinator now paces the job for it instead.
- That any complete save in memory beats a checkpoint. The outside check found a rollback to step 8 with a
  checkpoint of step 26 on disk. Only the last save counts now.
- That writing the final status after the last events was atomic enough. A checker that kills a node the
  moment it is reported released hit the gap in one run in eight.
- That shadows can always follow. A job that steps 60 times a second filled its link with faces, and a
  leaver was still there after 170 s. The *brake* now lengthens such supersteps when a deadline is at risk.
