# The finer rules, and why the manual no longer has them

**The problem.** The page on the protocol had grown to 8,600 words, a rule for each bug. A reader could not find in it when a node may go.

**The choice.** [That page](../docs/protocol.md) gives the design in 3,500 words. The thresholds are in `core/tuning.hpp`, and each exception is a comment where it applies.
What was cut is kept here, as it stood. Since then, reserves and absentees have become [holders](holders.md).

## A resize

A tile changes in every superstep, so a copy of it is out of date by the time that it arrives. Its future owner therefore
keeps the copy current by computing it too. That takes only the tile's faces, which are small.

1. The coordinator plans which tiles go where, and writes those moves into the record.
2. Each future owner pulls the seeds of its tiles, while the job goes on. From the moment that a seed is taken, the owner
   forwards the tile's faces and the cursors, except for faces that the future owner can make from other tiles that it has.
3. The shadows replay the supersteps since their seeds. After each, the owner sends a hash of its own result, and the shadow
   compares. A difference aborts the resize, and has to be settled.
4. A future owner is ready when all its shadows have matched within the last superstep or two, and it is not behind the job.
   When all are ready, one compare-and-swap **commits** the new layout. Until then, an abort just takes the moves out of the record.
5. Once every working member has heard of the commit, the next cursor names the new layout. That is the **switch**. No tile
   moves at that moment: the shadows become the tiles, and the old owners drop theirs.

The reading of a cell runs none of the program's code, so a match in such a superstep is not enough. Waves and balancing wait for a kernel. A drain waits only for a newcomer's sake, and
only while a third of the notice is in hand. After an eighth of it, it does without that newcomer, if the tiles fit. Leavers whose tiles were never compared check themselves.

There are three kinds of resize. A **wave** gives tiles only to newcomers. Several can be under way at once, on different
tiles, and each commits by itself. A **drain** takes every tile off the leavers. **Balancing** moves tiles between working nodes,
and is begun only once the time that it would have saved has added up to what it costs. Balancing runs alone. Waves may be seeded beside a drain
that has receivers enough and time in hand, but nothing waits for them, and they commit after it.

When a resize is overtaken by events, it is aborted and planned again, and a tile that still goes to the same node keeps its
shadow. A new leaver does that to any resize. A newcomer does it to balancing, and to a drain that is short of receivers and less than half done.

### The controller

A shadow that is behind the job has a *debt*: the seconds of computing that it has yet to make up. It starts with a debt for
the time that its seed spent on the way. A node with time to spare in each superstep pays that for nothing. A node that will be
as busy as any other can catch up only if the job waits for it.

Each future owner reports what it has measured: its load, how far behind it is, and how its kernels' times compare with their owners'.
One pure function, `rule()` in `coordinator/resize/controller.cpp`, turns those reports into a ruling, and `coordinator/resize/pace`
applies it. Its limits follow from two job options, the **stall budget** (2 s by default) and the **release deadline** (120 s), by the shares in
`core/tuning.hpp`. The times below are for those defaults.

| The ruling says | How it decides |
|---|---|
| How many seeds may be on their way | As many as the link carries in 1 s, so that none arrives older than that. Where the receivers have time to spare, 2 s. Owners and future owners each keep to this. |
| How long the superstep may take | As long as it takes anyway, with the shadows that there are, plus an instalment of the deepest debt. The instalments pay a debt in about 8 s, or sooner for a deadline. The total is never more than 1.7 s beyond an undisturbed superstep. |
| Whether to commit | When every shadow is checked, and the debt that would be left after the boundary is no more than one instalment, and 1 s at most. |
| Whether owners seed a tile or compute it first | Compute first, so that the shadow starts with no debt. But in the superstep in which the seeding will end, seed first, so that the last shadows can be checked before its boundary. |
| Whether a newcomer is too slow | If it would lengthen the superstep, or its kernels take 2.5 times as long as their owners'. |
| Whether to start afresh | If a debt is far deeper than a fresh seed's, as after a pause, and paying it would take twice as long as seeding again. The job never stands still for such a debt. |
| Whether the job must stand still | Only if a leaver would otherwise miss its deadline. See Deadlines. |

Phases differ, so those times are of the superstep under way: a future owner prices it by what the tiles' owners took for that very one.

Only the coordinator waits. When all tiles have done a superstep, it holds the boundary until the future owners report that they have
caught up, or until the ruling's time is up. So a newcomer that hangs cannot hold the job for longer than that.

In a drain the survivors compute their shadows as well as their own tiles. So **supersteps reach the length that they will have on
the fewer nodes before the commit,** and the stall budget counts from that length. In a deep shrink, from 256 nodes to 56, they go from 4 s to 18 s
while the old layout is still in force.

Transfers take processor time from the kernels. `work/allowance` measures that in each superstep, and past 45% of the stall budget the node starts no more until its kernels are done,
but for repairs and, in a grow, a save that is overdue.
What they took is not counted in the tiles' costs, or it would excuse its own stall. A new owner that has no memory for a copy of a drain's save pulls it from the leaver, and the commit waits for
that save to be ordered. A node that does either in a drain reports it. The order's `may_stall` ends both, once the rest of the drain, two supersteps and a third of the deadline no longer fit.

A job with very short supersteps can make faces for shadows faster than its links carry them. The forwarded faces then lag, and
the ruling lengthens supersteps until they no longer do. In a drain, a report that is overdue counts as lag, since a full link holds up orders and reports too.

### Newcomers that hold up a resize

A newcomer that stays too slow for two supersteps is planned for again with a smaller share. In a grow they count only from its last seed, unless it crawls. If it is far too slow, or its seeds take much longer than
the others', or its debt has stopped falling, it waits its turn: the resize is planned without it, and it is tried again after 5 s, then 20 s, and then once a minute.
A drain also does without newcomers that are silent, or that at their rate would make its leavers late, if it should be far quicker without them.
If the tiles fit nowhere else, a drain goes at a slow newcomer's speed.

A grow onto other racks is planned whole, but begun in as many waves as the racks' **uplinks** need. Each uplink may have one
newcomer's seeds waiting at first, and twice as many for as long as it keeps up. Otherwise the faces of the half-seeded would leave no room for seeds.

## Saves and release

A save of step *k* keeps each tile's values as it reaches *k*, and the tile's *keeper* pulls the second copy.
A drain needs a save on its *target* layout, and gets one in either of two ways:

- **It moves the kept cut,** if that brings its busiest node at most three quarters of the bytes of a new cut, and no save is overdue. Only the copies that change hands cross,
  and a node pulls them once it has its own seeds. Other tiles keep their keepers.
- **Otherwise it makes a new cut,** as soon as the seeds have crossed. A moving tile is then on its old and its new owner at no cost, and keepers pull from the leavers, whose links are idle.

Keepers take the leavers in order. Each is released as soon as its tiles have reached their keepers, and its neighbours have confirmed that its
last faces came. It first stops being a working member, and is reported only when the tree
works without it, so that no superstep waits for a machine that has been switched off.

Saves are spaced by a **budget**. The coordinator compares supersteps that meet a save with those that do not, and waits until that
cost is 2% of the time, or what `--save-budget` says. It saves at least often enough that no more than three minutes of work are at risk,
even if a drain that halves the job displaces the next, or it waits for the file of a snapshot after the first, as long as saves then take no more than half of the time.
It also saves as soon as the job has grown by a quarter, since a loss goes back to the layout of the last save.
A save gives way to a grow until half of that is at risk, and the seeds have had the links for as long as a save takes. Then it goes first, and begins again if the job doubles meanwhile. It gives way to drains too, but once it is overdue, for no more than
120 s or three tries. While the ledger is away no drain can commit, so saves go on as usual.
A job that has stopped gives up any save for its last checkpoint. If the disk refuses that, a save that is due or lacks copies goes ahead of the next try, for at most 180 s, unless a leaver's deadline is nearer than that.

A field that has not changed is passed on to the next save unread. So each node **scrubs** the kept save
slowly, and flags a flaw in its tally. The coordinator then orders a save, which sends that node everything.

A save **fails** when a node cannot make or hold a copy, finds one damaged as it is about to send it, or has waited
in vain for one. A warning names the node, and the save is made afresh. A node that fails again and again says
so in its report, and is retired if the others do the same work without trouble. A leaver's copies only stand in for
their keepers', so a leaver that cannot hold them fails nothing. While saves keep failing, a leaver goes at its deadline
all the same, as Deadlines tells.

A new leaver replaces the drain under way, unless its deadline is more than 15 s later than that drain's, or 2 s while newcomers are waiting for work.
Then it is **queued**: it works on until those before it have gone, and the waves then under way have ended. It stops waiting as soon as that would leave it less than 72 s,
or less than twice what its own drain should take. So a trickle of leavers goes in batches. A newcomer that is receiving the drain's tiles is
queued in the same way: it takes them, and is drained in its turn.

If a drain or a recovery leaves all tiles on one node, and another has joined, the leavers keep their copies until
a wave has put that one to work. They stop waiting 15 s and three supersteps before the deadline.

A request is for whichever process has the name. If it came just after a restart, and was given the dead process,
the new one is released as it joins. A node that gets SIGTERM after it has asked to join waits for the answer,
until its deadline if need be.

The record keeps a **receipt** for each request to release, while its leavers are members and for ten minutes at least, so that a client which
retries, perhaps with a new coordinator, is given the same nodes. Receipts are logged too, and a coordinator
that finds the ledger older than the history takes them up from there.

## Arrears

No replay prints again what was printed before a save. So a save is kept and shown, and a snapshot counts as done, only once the events up to it would outlive the coordinator.
Usually a sync of the history sees to that. If the disk refuses, the waiting events, the **arrears**, go down the tree to every working member, and the tally says which
**edition** all of them hold. Each edition replaces the last, and an empty one follows once the disk has taken them.

A new coordinator begins with its own edition. When it takes stock it fetches any newer one, and only then does the job go on. It logs what the history lacks: output by its superstep,
decisions by their version, snapshots by their order, and the rest by time. The ledger gets what it has room for, in case all nodes die, but nothing waits for that.
The job stands still once 8 MiB of output are waiting.

## The bulk lane

Seeds and saves are **bulk**: whole tiles, which travel apart from faces and give way to them.
The receiver asks for a tile, and the sender offers it when it has a free slot. The receiver sets memory aside for it, and
grants it in **chunks**. The protocol only decides that much. The **carrier** takes each chunk from the sender's memory to its
place in the receiver's, on threads and connections of its own. Every field is checked against its hash when the tile is whole.
If one of the carrier's connections breaks, the sender says so, and the tiles that were under way are pulled again.

To **pin** a tile for a save or a seed is to promise a copy of it as it is now. A thread in the background makes the copy, or else
the kernel's thread does, just before it changes a field. So a pin needs **room** at once: memory whose pages have been touched, and
that older copies have been spilled from. That can take seconds for each gigabyte. Each node says in its tally whether it lacks room, and
if one does, the coordinator first says that a save is near. Nodes then make room, for a seventh of the stall budget in each superstep, or a third
in a drain, and beyond that on cores that are idle. The save waits for them for up to half of the time to the release deadline, unless that is at risk.

Chunks are granted within a **window** for each sender, which shrinks when delay rises, so that faces go first. A chunk is about 2 ms'
worth at the measured rate. Since faces make queues of their own, the window has a **floor**: tiles keep 40% of a link whatever
the delay, and up to 80% as a leaver's deadline nears. If something between the two links is narrower than that, the floor gives way
until it is that share of what the path does carry. Between racks, all of a rack's nodes share the floor of one link, unless their
halos show that the uplink is wider. A save that meets a resize there has a quarter of the delay and of the floor.

Tiles do not give way to other users' traffic. For a quarter of a second in every two, by the clock, the windows of all jobs shrink at once: a **look**.
A queue that outlasts both a look and a superstep is somebody else's. A window then tolerates three times that delay, which leaves it to TCP to share the path.

On a node's link the purposes have weights: 2,048 for a repair, 128 for a drain, 4 for a grow or an overdue save, and 1 for any other save. Each end holds the less
urgent to their shares while a more urgent transfer is starting, or is making real use of the link. One that only trickles, to a
crawling newcomer say, holds nothing up.

## Checkpoints

A checkpoint writes a cut to disk. Each owner writes its tiles as one **part**, and reads each piece back.
Once every tile is in some part that has been written, the coordinator writes the **manifest**, and from then on the checkpoint exists. All
of this is described in the order, so a coordinator that hands over passes the checkpoint on too.

A checkpoint shares the cut of a save of the same superstep, and otherwise has its own. While no node is moving or leaving, and saves do not fail, that cut becomes the next save.
The manifest then waits for its second copies, for a third of the interval and 30 s at most, so that one loss does not go back behind the checkpoint.
Under `--save-every` it gets none if the last save took longer than 30 s.

On the links, checkpoints come last. To a network filesystem a part is written in pieces, each synced before the next and
sized by its delay. While the node has tiles to send, it goes just fast enough to be done in half the interval between
checkpoints, and in five minutes at most. Time that an earlier attempt has lost is taken off that.

If a writer fails, hangs while the others are long done, has been drained or has gone, its tiles go into an **extra** part on another node, which fetches those that it lacks.
In a job that is stopping, leavers and newcomers write extras too. If no fit node is left for some tile, the checkpoint has failed. If the disk is out of room, the coordinator reads the newer of the two checkpoints in full, deletes
the older, and tries once more. One that `export` is reading is locked, and is not deleted.

A checkpoint outlives a rollback to a save that is no older than itself: its nodes go on writing, and a new coordinator takes it up from the order.
If one has had to begin again all the same, the keepers of the next hold their copies until it is published. After a loss, each tile that one more loss could set back gets a second writer.

Whether a failed read or write is the node's fault is settled by a **trial**: every member tries the same thing. A node
that fails in five rounds, or hangs in two, while another succeeds, is retired. Lack of room convicts nobody, and nor does a wait that other writers have too.

## Snapshots

A **snapshot** is chosen fields of one superstep, in an HDF5 file for people to look at.
The program's decision lists the snapshots that it wants, and they go down in the cursor. Each owner copies the chosen cells before the tile
takes its next step. Then there are two stages, both in a hidden folder:

1. Owners write **parts**, and the coordinator a manifest, just as for a checkpoint, with the same extras and trials.
2. The coordinator lays out an HDF5 file whose datasets are plain arrays. Members each fill a **share** of it from the parts. A writer that
   fails, stalls or leaves may still write later, so its draft is never published: the file is laid out again under a new name, for the others.
   When all shares are written, members compare them with the parts, and a draft that differs is dropped in the same way.

The coordinator then renames the file into place, adds it to the movie, and logs the event.

One rule makes this survive a loss: **no save or checkpoint of a later superstep counts until the snapshot has its manifest.** So after a
rollback either the superstep is run again, or the parts are on disk, where the new era finds them. Owners keep their cells until the file is published, and write parts again that the disk has spoilt.
In case one is lost just then, a later save waits for the file too, but only until 45 s after the snapshot was taken, and not while a node is to leave.

The next superstep waits if eight snapshots are under way, or if those copies would pass a quarter of the state (but one is
always allowed, and 64 MB). A leaver's deadline changes none of this.

## Failure

When a working node dies, its tiles' latest state dies with it. But the last save has every tile on a second node, so the whole job goes back to that.

1. Parents and children in the tree exchange heartbeats, and report a silence to the coordinator.
2. The coordinator asks the silent node itself. It also keeps asking a sample of the others, in a **roll call**, and gives a verdict only while most
   of them answer. Otherwise it might be the one that is cut off. If all of that node's rack or host is silent too, they go together.
3. It takes the node out of the record, which aborts any resize and begins a new **era**, the time between two recoveries. Nodes stop computing, and report the saved copies that they hold.
4. It commits a layout in which every tile's owner already has a copy, so no tile has to move. A lost node's tiles go to their keepers, who
   pass some of their own on to *their* keepers until the work is even.
5. The owners bring their copies to life, and the job goes on from the saved superstep. Meanwhile the missing second copies are made again.
   If that is not done by the time that the job comes to the superstep of the loss, it waits there for up to a minute, since a kernel may have been the cause.

Losing a newcomer costs no rollback: it only aborts the resize that was to give it tiles. So nothing is committed to one that is under suspicion.

If some tile has lost both its copies, the job goes back to the newest checkpoint that verifies. It also takes one that is further on than the save, if by over three minutes of work, or if no node was still keeping that save. It goes back to its start only if it has had no checkpoint, or the user has said so. A checkpoint that the disk will not
give to any node is tried for a minute, and then passed over for an older one. If there is none the job suspends. A checkpoint is condemned only if two nodes
find it damaged. One that a lone node finds damaged is passed over, and kept until the job has come as far again.

If the nodes that hold the last save have no room to bring it to life, the era is **packed**: it has a layout but no superstep, and
the owners write their copies as a checkpoint. The next era starts from that checkpoint on all nodes, or suspends the job if
they have no room either. A job that is stopped for a fault gets its last save onto the disk in the same way, and tries for as long as that takes.
Every ending passes through `Office::end_job()`, which asserts that the disk has come as far as the save.

A broken connection loses nothing: the **post** numbers the messages between members, keeps them until
they are counted, and sends them again. A link is reported when nothing has got through for a failure
timeout. It is bad only if it then fails for 2 s more while both its ends answer the coordinator. Between
working nodes, one end is evicted, and may rejoin. A newcomer is only left out of waves until its link works.

The coordinator holds nothing against others while its own link is in doubt. It begins the roll call as soon as a child's
heartbeats are late, counts only answers that come within 0.7 s, and after a round that failed gives every suspect a whole failure timeout
afresh. With only two working nodes, the ledger must answer in place of a third.

A link that **crawls** passes heartbeats, and so is no silence. A working node whose faces are late therefore runs a **speed test** on itself.
It bounces a sample off two other nodes, and has them time the same sample between themselves. If for about a failure timeout both its
samples take four times as long as *all* its traffic would take at their rate, it reports that, and is retired. So a link that is only full,
or a network that is slow for all, blames nobody. The node is counted as lost rather than drained, since its tiles could leave only over that link,
but never while it holds the only copy of a saved tile. If it is the coordinator, its witness takes the role, and judges that.
Faces count as late after three heartbeats, which is 3 s by default, so a lesser
slowdown is borne. So is any in a job of two nodes, which has nobody to compare with.

No verdict is given while the ledger is away, and one that the ledger has not taken in half a timeout lapses.

A member that finds the coordinator dead takes the next *term* by a swap, and recovers. A coordinator
that is asked to leave names a successor in the ledger and hands over its order, with no rollback.
Whoever cannot reach most of the others waits a further timeout before acting, so that the larger
side of a partition wins. If most have died, or the split is even, neither side has a majority: the coordinator then writes its
**support** into the record, and a member with more takes the role. A tie goes to the coordinator, unless only the other side has the whole save. Before it deposes the coordinator, such a node **knocks**: it changes the ledger's
stamp, which a live coordinator answers with a new version. A node that finds itself missing from the
record is fenced off: it drops all but its saved copies, and joins again under a new id. If the job is still taking stock, it does so even if it is asked for meanwhile.

### The last copy

One rule covers every node that goes while it may be alive, whether it is evicted, retired or released: **it stays while it has the last copy of a saved tile
that is not on disk.** `coordinator/failure/last_copy` judges one node at a time, and counts only holders that have just been heard. If the job cannot go on
with that node, as when its kernel hangs, a packed era writes the save first.

A refused connection is only one node's view, like a silence, since a firewall refuses too. A death is certain only if a node on the same machine finds that the process
has ended. Otherwise a refusal is believed once the roll call has been answered, and only if the save can do without that node. A coordinator that hears no majority gives up
a save only after a warning and 120 s.

One that hears a majority puts silent nodes out at once, except a leaver that may have a last copy. They are then **absentees**: a recovery that lacks a tile waits for them to come back
with their copies. It waits as long as the work since the last checkpoint took, from two failure timeouts up to 120 s, and no more than the two timeouts after a refusal.
Each is waited for once in a recovery. Leavers stay meanwhile, and their deadline ends only a wait that has lasted 60 s.

The other holder may still die before the repair has ended. So a node that is put out alive, and would not join again, stays as a **reserve** until then, or for three minutes. It is no member, and only holds its copies.
A recovery that lacks a tile takes it back. A leaver that finds itself counted as lost offers to be one, while stock is being taken. After the third time, the offer is taken only while absentees are awaited. Until stock has been taken, no reserve goes with what may be a last copy, and one that is back too late for its deadline does not end the wait for others. An absentee that has come back is not released during the repair either, unless its last deadline is near.

## Sick nodes

Kernels are pure and every saved tile is on two nodes, so a task that fails on one node can be given to another. If it works there,
the first node is sick and is **retired**: drained like a leaver if it can still compute and send, and otherwise counted as lost. Only the latter costs a rollback. If
it fails there too, the fault is the program's or the site's, and the job writes its last save to disk and stops. At most eight working
nodes (one in twenty in a large job, and never more than half) are retired in ten minutes, so that a wrong diagnosis cannot eat the job.

For a kernel, the second try needs a rollback. A thread that crashes stays where it is while the rest of its process reports the
fault, so even a bug that strikes every node at once leaves them able to write the save. Only the same call, on the same tile, is a second try. But the program is also blamed
if more nodes have failed than are left, or more than eight (one in twenty). A node that fails when no more may be retired is just lost. So is one that hangs, one at a time, while half of the nodes are left.
Calls that are long on more nodes than may be retired are waited for. But if some working node is well, and none of them has returned for ten minutes and for three quarters of its time, their nodes are all set aside. That takes four times as long as any call that has returned in that superstep.

Only a coordinator publishes a checkpoint. So one that a trial has shown cannot write hands over, retired or not. While the job computes nothing, any node that can write will do, even a leaver or a newcomer.

## Audits and disputes

Each owner keeps one **specimen**: all that went into one superstep of one of its tiles, and a hash of what came out. In an **audit** the owners take fresh ones, of
each tile and each of the program's phases in turn. The nodes form one ring, in which each pulls another's specimen and computes it again, as its **judge**. The first audit comes after 2 s. The gaps
double up to ten minutes, and are at least 100 supersteps. Such an audit gives way to any resize, and leaves out kernels that take over a tenth of the stall budget. The last one leaves out none,
and comes at the end and at a suspension: before the last checkpoint, or beside it if the job is suspended or a deadline is near. Saved copies make way for specimens.

A specimen that may not be judged while its node lives is **deposited** in `JOB/audits`: at once if its kernel is too long for routine audits or there is no room to keep it, and otherwise when the last audit
runs out of time. A suspension gives that 10 s. A node also deposits any slip or difference that it reports, until the record has it. **A job never finishes while a deposit is left.** The coordinator
looks when it takes office, when a node has gone, and at the end. Specimens are judged at a suspension as time allows, whenever nodes that have gone have left more than the job has tiles (and over 32), and after the last checkpoint, when a judge with no room may drop its tiles. If a deadline comes first,
the job suspends, and the resume finishes it. A machine judges its own only if it is alone, or if at the end every other mount has failed its trials for two minutes.
A node has a deposit for each phase, and a judgement clears only that phase and those that have run just once. One that was left alone keeps its latest beside its earlier one. A judge on another host goes first.
If several nodes all share one host, the first deposits a specimen for that host, once there is a checkpoint and at a suspension. It is dropped if the job ends there.
If a checkpoint finds no room and there is no older one to delete, deposits are judged at once. A host's, and those of a job that has had only one node, are deleted instead, with a warning.

A node whose work may outlive it unjudged **checks itself**: it computes its own specimen again, and deposits it. It does so when its kernel throws, before it is put out; when a shortcut may leave none of its
tiles compared, before it is idle; when it is alone at a suspension; and in a halt, once the save is on disk, before it gives its inventory. A halt then has the deposits judged, within 3 s in all.
None of that waits within 3 s of a deadline. A lone node deposits its first specimen at once. `amend` has the earlier program judge what is deposited. If all of that is of one host, the new program leaves a specimen in its place.

A rollback is a second opinion too. The order remembers a hash of the last globals before it, and the replay must come to the same, or the job stops in doubt.
A checkpoint remembers those at its publishing in the same way. And after each save, an owner sends the hash of its first result in each phase without reductions to that tile's keeper. If the keeper comes to replay
that superstep, it must get the same **fingerprint**. While a checkpoint is written, each node computes its own specimen again, if that is as quick as a routine audit and no node is leaving.

A judge or a shadow that differs from the owner is a **challenger**. It reports both hashes until the record has them, as a **dispute**. That outlives the coordinator
and a suspension, and the job does not finish while one is open. If it can no longer be settled, because the job was amended, or only the history remembers it, the job stops in doubt.

- If the challenger has ever worked, then a node that has had a hand in the answer is wrong, and nothing tells since when. No save or checkpoint can be trusted, so the job
  writes its last save and stops **in doubt**. One more audit first tries to tell which node it is.
- A newcomer gets no tiles, and joins in an audit of that tile and phase. If it differs again, while a third node agrees with the owner, it is retired. That costs no rollback.
- Otherwise the fault has passed, or the newcomer has gone. Meanwhile no save of that superstep or a later one has been kept, unless a deadline was near. So the job goes back, and the superstep is computed again and judged.
  If two nodes get the owner's result, the newcomer is retired. If the owner's result does not come again, the job stops in doubt.
- With no third node, or no save from before the difference, the job suspends. A resume passes over checkpoints that are not from before it, and settles it in the same way.

## Deadlines

A leaver's deadline is in the record, in *job time*, a clock that travels down the tree and so survives both a new coordinator
and skewed clocks. The deadline is at risk if the estimate says so, if the drain's own rate says so, or if the estimate has
passed and 15 s are left. A `warning` then names the node. Leavers that have been drained get a save of their own, if the next drain's
would be too late for them.

A leaver that misses its deadline is killed with its tiles, which is worse than any stall. So if a debt is too deep for the stall budget, and one more
superstep would make a leaver late, the job **stands still** at a boundary until the shadows have caught up, and says so in a `warning`.
That is the one stall that may exceed the budget. It ends with the commit, when the ledger is away, or after 120 s. A seed that is taken meanwhile has
nothing to replay, so once all shadows have caught up, one superstep is let through to check it.

If supersteps are so long that the one for checking would itself make a leaver miss its last deadline, the drain takes a **shortcut** (`coordinator/resize/shortcut`), while a third
of the notice is still in hand. The job stands at the next boundary, and the drain commits as soon as the shadows are level with it, checked or not. If new seeds are quicker than replay, the
shadows stop computing at once, and are seeded again at the boundary.
First each future owner compares one tile of each of its leavers, for as long as that leaves an eighth of the notice and 2 s. A newcomer that has not matched on all its tiles is left out of the drain, if they fit without it.

While a deadline is at risk, or saves fail, or a dispute is open, or one node is to remain, those who hold the kept save also write it as a checkpoint. That needs no superstep.
When the deadline comes, leavers go if the save is on disk, and the job is *exposed* until the second copies are made. Otherwise they stay: a late node is better than lost work.

A request may name a deadline that is shorter than the job's own, which is the **last deadline**. A leaver that still has tiles 2 s before that would be killed with them.
If the save is on disk, it is released instead, and the job rolls back. For that, the kept save is written once a third of the time is left.
A job without saves writes a checkpoint instead. While the ledger is away, no newer save replaces the one that is being written, so that leavers can go by their own clocks.
A recovery that waits for the ledger has the kept save written too, by the holders that answer.
If the job cannot fit on what remains, it checkpoints and suspends.

A leaver also holds its deadline on its own clock, for when nobody can release it (`member/exit`, `member/unaided_exit`). It then exits with an error if each
save that it holds is on disk, or on two other nodes. Failing that, it reads the history, and goes if the job has since written its last save or gone on without it.
Otherwise it stays. While the ledger is away, a job writes its kept save once a node has been silent for two thirds of the notice, for that node may be such a leaver.
