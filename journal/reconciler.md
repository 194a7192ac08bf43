# The reconciler: three goals in place of one slot

**The problem.** The order had one slot for "the save under way", and a checkpoint had to ride on it. So each displaced the other, and every way round that was a kind of its own:
a checkpoint that rode on a save, one that took live tiles, one that overtook a save, one of the kept save, and one in place. Deputies and standbys were two more ways to get one part written.
On 256 machines, checkpoints came up to twice their interval apart, and saves kept stopping a grow's seeds.

**The choice.** The order holds up to three *goals*, each of which says where one cut is wanted. One pure function, `reconcile()`, decides them from a plain struct of facts. A node has one loop for all goals.
A checkpoint is any set of parts that covers the tiles.

**It stands.** It is no smaller: 3,099 lines came and 2,179 went, tests included. What changed is that the decisions are in one file of 270 lines that does no I/O, and can be tried on 200,000 random scenes in a test.
A copy still counts only while its node works, so reserves, absentees and packed eras remain.

## How many goals

| Option | For | Against |
|---|---|---|
| One slot, as before | Least memory | The five kinds of checkpoint |
| A list of any length | No special fields | Nothing bounds memory, and every reader has to ask which is the kept one |
| Three named goals | A node holds at most three cuts, and only one new one crosses the links | Snapshots keep their own copies of cells |

Only the third was built. The list was dropped on paper, since we found no scene that needs a fourth.

A checkpoint's cut is first on its owners only. It becomes the next save by a change of one field, with no second pin. That is what lets a checkpoint begin at once and still bring a save.

## Parts

A part used to be "node A's tiles", under A's name, and a deputy wrote the same file. Now each part has an id and a list of tiles, and the manifest names those that were written. So two writers never share a file, and a slow one need not be stopped.

Our first rule gave a lost writer's tiles to whichever nodes held them, which fetches nothing. Under a stream of crashes it diverged: each loss split parts further, each part has a fixed cost on a slow disk, and the checkpoint never ended.
Now one node fetches the tiles and writes them as one part. Holders get a part only as second writers, or when nobody can fetch.

## What the simulator found

The first build passed 960 of 960 ordinary seeds, and failed 10 of the 498 scripts. The scripts were the stricter judge, since they measure time. Later sweeps failed 0 of 1,600 ordinary seeds and 3 of 800 of the harshest.

- A node that wrote two parts at once ran two paced streams, and so took twice its share of the link. It now writes one piece at a time.
- We deleted whole parts that the manifest did not need. A coordinator that had been deposed could still publish a manifest that named them. They now stay until the checkpoint goes.
- A successor took over the catalog's entries as if the nodes had said them, and so ignored the tally for that cut for good. An entry now says whether it came by the tally.
- A save could overtake a suspension's checkpoint, and the job then ended on a checkpoint that was older than a reported save. The end now waits for a newer one.
- A repair in a job that computes nothing waited for good on a copy that could not be read.
- If no node stayed and the coordinator could not write, nobody could take the role, as all were leavers. A leaver now may.

The test that `reconcile()` leaves its own result alone found one more: a checkpoint that waited for room stopped waiting as soon as a drain moved the kept cut, though that takes no room.

A check on real processes, 36 rounds, found no wrong answer. It lost one save, when exactly half of the nodes were cut off with the coordinator among them. That side kept the role on the tie, and gave the save up after its wait, while the other side had every tile.
The tie now goes to the side with the whole save. A side with a real majority [still gives it up](bugs/a-majority-gave-up-the-save.md).

## What it gains by itself

A checkpoint begins when it is due, whatever save is under way. Nothing else became faster by this change alone. [Moving the kept cut](drains-by-repair.md) is a goal like any other, and took 40 lines of the reconciler.
