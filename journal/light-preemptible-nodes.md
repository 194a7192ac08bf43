# Preemptible nodes own few bytes

## The problem

In [a stream of reclaims](where-a-streams-time-goes.md), a preemptible node's bytes count three times: as seeds, as what it owes to the save under way, and in the length of every save, which the stable nodes must take in.
With 30 s of notice, a leaver with over 43 tiles could make the job give up a save. A share was 41, and cheap tiles piled up to the limit of 45, or 50 after a burst.

Where tiles differ in cost, bytes can be traded for costly tiles at no cost in time. With an even load there is no such freedom, and nothing here applies.

## What we tried

| Option | Tiles on a preemptible node | Outcome |
|---|---|---|
| A limit of 1.05 shares and two tiles, as before | 37 at rest, then 45 to 50 | The last seed came after 15 s, and a save took 45 to 48 s |
| A lower limit, with one more tile allowed in each plan, for a costly one | The same | It crept up with every plan, and nothing ever made a node lighter |
| The costliest tiles on stable nodes, so that drains are easy | About 49 | Rejected on paper: saves would take a third longer |
| **Costly tiles are dealt as if stable nodes already had most of the cheap ones** | 28 at rest, then 36 | The last seed came after 12.5 s, and a save took 30 to 38 s. After a burst it was back at 43 to 52 |
| **That, also in waves, and a lower limit that is kept if it costs under 4%** | 28, then 36, and 42 in a burst | At most 44 after the burst |

The last two rows are in `plan/preemptibles`. Each figure is from one to three real runs on a crowded machine, with other changes between them.
The tiles are counts from the planner's own answers, and do not depend on those. The times do.

## What it costs

- Nearly every leaver now has a costly tile. If no newcomer takes its place, supersteps take 6 to 7 s until the taker has given cheap tiles away.
- Stable nodes own 65 tiles and not 37. They send more in a save, and more faces, and they are also the tree's inner nodes. We did not measure apart what that adds to the delay of news.
- They need more memory, so this applies only where they have room for it beside their copies.
- The first balancing moved 620 tiles and not 190.
