# Making room for a save

A save used to stall the superstep after it: by 3 to 6 s on nodes of one core and 0.7 GB, and by enough in a shrink to break promise 5. Now
a node gets the save's memory ready beforehand, a little in each superstep. This still stands. The lines are in `journal/runs/bulk.txt`.

## The cause

A save kept a reference to a tile's memory, and the kernel's thread moved the tile to new memory before it wrote. Between saves a node
may hold only 3.3 shares of the grid, so that memory was always fresh from the operating system. A page is not really there until it is first
touched. Where the pages are backed already, touching costs 0.05 to 0.15 core-seconds a GB. A virtual machine's host must often find
them too, and then it cost 2.5 to 6. All of a node's tiles paid that in the same superstep.

## The options

| Option | Result |
|---|---|
| Keep the last save's spare memory for 5 minutes | No gain: 5.1 to 8.9 s against 6.4 to 8.2. The saves that hurt most need more than the node has ever held. It would also hold 5 shares at rest. |
| Let the system take spares back only when it wants them (`MADV_FREE`) | Not tried. It has the same flaw, and a scheduler that watches resident memory would see 5 shares. |
| Touch the memory beforehand, and order the save once all have | Chosen. |

The copy now gets the new memory, and the tile stays where it is. A background thread makes the copy, or else the kernel's thread does, and that
time is not counted in the tile's cost. The price is that a field which never changes is no longer shared between the tile and its save.

One run of `tour` at half size for each, on 8-core virtual machines with one core to a node:

| | Before | Paced | Paced, and on idle cores too |
|---|---|---|---|
| Most added to a superstep at rest (s) | 3.8 | 0.35 | 0.98 |
| Stall in the shrink from 7 nodes to 3 (s) | 1.8 | 1.1 | 1.2 |
| Until the nodes were returned (s) | 20 | 26 | 23 |

The second run ended before its three last nodes saved at rest, and the third did not. Its 0.98 s came in the supersteps in which such a save crossed. We take that
for the cost of encrypting and sending on the one core, but have not profiled it. Releases take longer, as the survivors' room comes before their save.

## What went wrong on the way

- **Pacing alone was too slow.** With 0.3 s in each superstep of 3.2 s, the first save of 33 separate machines waited 63 s, although each had an idle
  core. Beyond its allowance, the work now goes on at the lowest priority.
- **The wrong sizes were made ready.** With memory for 2.5 shares there is room for only half of a save's copies, and the pool filled its
  sizes one after another. The saves also spilled early for copies that no superstep waits for. A save added 0.6 to 0.8 s. With both mended, it added 0.3 s in the same test.
- **The budget charged the room to the save before.** Saves then cost 2.3 and 4.4% in two runs, where 2% was allowed. Since that was mended they have cost 1.1 to 3.0%,
  so the job still takes them for cheaper than they are.
- **Two whole runs cannot be compared to a percent.** The machines drift by more: that method once gave a cost of minus 3%. The scenario now compares a
  save's supersteps with those on either side.

Room is memory held early. Nine nodes that shared a machine of 32 GB, each with leave to use all of it, ran it out in a deep shrink in 4 runs of 7. The job rolled back, and the one
answer that we compared after that was right.

A job knows what saves cost only once it has made three. Until then they are spaced by their bytes alone, so a short job can pay 5%.
