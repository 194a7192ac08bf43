# The disk as the second place

## The problem

A save was reported once two nodes held it. The planner puts the copies on two hosts, off preemptible nodes and in two racks, but gives each rule up where it cannot be kept.
Testers lost a reported save to one fault [in six such ways](bugs/a-save-was-reported-that-one-fault-could-take.md). Earlier rounds had met them one at a time, and had added a warning or a better placement for each.

No placement can end that. Ten nodes in one rack and two in another, or six preemptible nodes beside two small stable ones, may have no room for it.

## The rule

`apartness_needed()` looks at the members that stay: do they have two hosts, two racks, a stable node? A layout that outlives less *lies too near*. A save on it is reported only once it is on disk.
Spares and newcomers count. That covers a rack on probation, and a host whose only working node is leaving, with no case of their own.
At first only those members counted. Then a seed showed a job whose save lay on leavers of one host, and whose only member that stayed was a newcomer on another. So the save's own nodes now count as places too.

It judges the layout and not the catalog. A save is accepted, repaired and freed of its leavers only when its copies are as far apart as its layout's, so the two agree.
And a job whose layouts lie apart runs exactly as before, which kept most of the simulator's pinned seeds telling the same story.

## What happens to a save that lies too near

| Option | Verdict |
|---|---|
| It waits as the next cut until it is written | One state fewer. But saves become as slow as the disk, and a full disk stops them, and with them every release. A node's crash, the commonest fault, would lose more than it need |
| It is kept at once, and reported when it is written | It would replace a save that was reported and is only in memory. One fault before the write ends then loses both |
| **It is kept once the last reported save is on disk, and reported when it is written itself** | Only the first such save waits. After that, memory saves at its own pace, and the disk takes the newest whenever it is free |

The job already knew a kept cut that is later than the reported one, from saves with one copy, so recovery needed no change.

A wrong guess: that any checkpoint beyond the last report may be reported. In one seed of the first 2,000, a leaver had gone at its deadline with second copies of the kept cut, and `status` then showed a saved step with one holder. The report now waits for two.

## Open orders

Under an open order, a loop that gets its process killed [takes every owner](bugs/a-killed-loop-takes-every-node.md). One node could make each decision first, but the others would wait for it, which is a closed order. One holder of each tile could abstain, but every owner is a holder.
So it counts as one more fault, from which only the disk is apart. These jobs save twice a second, so the disk rests between two writings for fifty times as long as one takes.
While the first is written, no later save is reported, or the disk would never catch up. That hold ends after a failure timeout, and orders close if the last checkpoint is three minutes old, so a disk that fails costs speed and not saves.

## What was not changed

- **The planner still gives up racks beyond 4.5 shares a keeper,** whatever its memory. One node beside 255 would fetch 255 shares over one link for each save, where the disk takes one share from each node.
- **`status` still says `exposed` for a save on preemptible nodes that is on disk,** as promise 28 has it.
- **The predicates on who holds what remain.** They answer other questions, such as whether a silent node may have a last copy.

## The cost

Nothing, where copies lie apart. Otherwise one checkpoint for each save that is reported: the state is written and read back, as often as the job saves or the disk allows. That was not timed.
At first those checkpoints were of any superstep, and [displaced all that could be exported](bugs/five-gaps-in-the-second-place.md). A `bellows checkpoint` goes before them.

## When time is short

**Leavers that cannot be drained in time** [send the last copies first](bugs/late-leavers-were-killed-with-the-save.md). The copy moves of shallow drains were the obvious means. But they aim at two copies, need the ledger, and change how every leaver is judged.
So the order only marks the kept cut, and each node that stays works out its own share. The coordinator need not learn how far they have come, since a recovery takes stock anyway.

It must not begin too soon, since in a deep shrink those copies are over half as many bytes as the seeds, and would make a punctual release late. So it waits until the seeds are measured to be too slow, and until twice the copies' time is left.
The first version divided that time among the receivers. In a script whose last copies lay mostly on two leavers, the senders were the limit. It now takes the busiest link.

**Nodes that end with no coordinator** [write the save unasked](bugs/nodes-ended-with-the-save-unwritten.md). They need no agreement: the cut's id names the checkpoint, and a manifest is valid whoever writes it.
That id is a term and a serial from before any checkpoint of the cut or of a later one. So by the usual rule of pruning it deletes nothing that a living coordinator has begun since.
A node does not write if events are waiting for the history, or if there is a dispute, since a resume from that checkpoint would lose lines or hide a wrong result.
