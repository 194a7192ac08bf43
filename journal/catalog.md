# The catalog: who holds which copy

**The problem.** Releases, evictions, checkpoints of the kept save and `bellows layout` all need to know where the saved copies are. Each worked that out from two layouts, a save's level, a second level for after a deadline, and the last recovery's list.
The bug pages show where that led: a holder was counted on after it fell silent, a save was reported after its holder had left, `status` showed a save with one copy.

**The choice.** One catalog on the coordinator, filled only by the nodes' word. At rest the tally speaks for all of them. They list their tiles only where it cannot: in a drain, a repair or a recovery, or after damage.

**It stands.** [The reconciler](reconciler.md) was built on it. A copy still counts only while its node works.

## How to fill it

Both ways were built. The figures are from the simulator: 27 tiles a node, and a save every fourth superstep, which is ten times as often as Kestrel's. They are bytes of control traffic in a superstep, at the busiest node.

| Nodes | No catalog, 7a1920bd | Every node lists every save, 89422593 | The tally speaks at rest |
|--:|--:|--:|--:|
| 27 | 12,800 | 13,400 | 12,600 |
| 256 | 16,700 | 28,400 | 16,700 |
| 1,000 | 22,000 | 65,000 | 21,700 |
| 2,400, with 6 TB in all | 73,000 | not run | 72,700 |

We chose the middle one first, since it has one source and no merging, and reckoned its traffic trivial: a few hundred bytes a node for each save. In bytes it is. But it grows in step with the job, which `tests/scale` forbids,
and on 1,000 nodes the coordinator's busiest second went from 5% of a core to 25%. With the tally it is 4%. Those times are from one run each on a busy machine.

Two sources can disagree, since a tally and an inventory travel apart. We considered taking their union, less a list of lost tiles. What works is simpler: the order says whether a save is itemised, and a tally counts only for nodes that have said nothing of that cut.

## What it costs in a resize

One simulated run each, in the target's proportions.

| | Last release, before | After | Control bytes at the busiest node, before | After |
|---|--:|--:|--:|--:|
| 64 to 14 | 73.6 s | 73.7 s | 0.86 MB | 1.78 MB |
| 128 to 78 | 16.5 s | 16.7 s | 0.71 MB | 0.99 MB |
| 2,400 to 1,400 | 14.3 s | 14.4 s | 13.3 MB | 13.7 MB |

A keeper used to tell each leaver which tiles it had, and the leaver then said that it was free. Now the keeper tells the catalog. Each node's inventories are spaced so that the coordinator hears 5,000 a second at most, whatever the job's size.

The coordinator pays more. Releasing 340 of 800 nodes, its busiest second took 0.81, 0.81 and 0.93 s of processor time, against 0.65, 0.70 and 0.75. Releasing 1,000 of 2,400, its longest call took 7.9 s against 4.9, in one run each on an overloaded machine.
The simulator does not charge for that time, so the times above leave it out. We believe that it is the set of working members, which is built afresh for each leaver, but have not profiled it.

## Why a cut has an id

Two attempts at one superstep have the same bits, so the step seemed name enough. It is not, because of what is *said* of them: an inventory of an attempt that was given up can arrive during the next, after its copies were dropped.
`tests/model/catalog.pml` finds that in 21 states. With ids it holds no error in 418,388 states of three nodes and three cuts, or 704,190 of four and two. It also fails, as it should, if a node drops a copy that seems spare,
if one copy will do for a release, or if leavers vouch for each other. It has one tile and one coordinator, and no disk.

## What came out of it

- A save could be reported though a holder had not yet heard of the switch, and would have dropped its copies as unchecked if it was put out just then. A copy now counts only once its holder lists it.
- A node that found a copy of the save under way damaged, while writing it to a checkpoint, went on saying that it had it. That now fails the save.
- One mistake of ours: the tally was heard only for a save that was not yet kept. One that was kept with one copy, at a deadline, never got its second into the catalog, and held the slot for good. Seven of 7,500 seeds showed it, and no script.

The simulator holds the catalog against the nodes' real stores at each new order, and each release against the copies that really remain.
Of 24,000 fresh seeds with ordinary faults, none failed. Of 10,000 with several lasting faults at once, 37 did, 23 of them by a late leaver; before the catalog and the stricter rule for releases, 10 of 3,750 did.
None of the 34,000 lost a save, gave a wrong answer or found the catalog wrong. The 13 planted bugs are all caught, two of them by this check alone.

## One function for each word

| Word | Function | What differs on purpose |
|---|---|---|
| whole | `whole_cuts()`, for a recovery's stock, the beacons and the unwritten events | It counts a copy that cannot be read just now, which is worth waiting for. The catalog's cover and a summons do not, since they rely on it |
| on disk | `Office::is_on_disk(step)` | It is asked of the reported save before a copy is given up, and of the kept cut before one is written. `Recovery::can_be_read_back()` also heeds a failed read. A member has only its order to go by |
| may wait | `Holders::may_wait()`, before an eviction and after it | |

`Office::lacks_second_copies()` asks the catalog before it believes a goal that is met.

## What still guesses

- Whether a silent node may hold a last copy, if this coordinator has never heard from it. Only the layout can say.
- `Recovery::can_do_without`, which is about work that a node has yet to do as much as about copies.
- A leaver that nobody can release, which has only its last order.

The sender and the receiver still end with the era. Moving them alone would change nothing, since no goal outlives an era yet.
