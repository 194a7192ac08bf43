# Who is evicted

A healthy node must never be thrown out of the job because a connection broke. In 1.2% of simulated runs one was, since a
broken connection lost messages. We chose to number messages and send them again, and to test a suspect link before blaming
either end. With a strict check, 9 runs in 100,000 then failed, and the entry goes through those. This still stands. Links
that work but crawl were [dealt with later](crawling-links.md).

**The problem.** The simulator's first check on evictions was simple: while most working nodes are healthy,
no healthy node is lost. Seeds failed it, and it grew four exemptions ([the audit](audit.md)). One of them
saved 1.2% of all runs: a healthy newcomer was evicted for a reset, or for its link to a struggling peer.
Real processes showed the same. Even with the exemptions, about one seed in 20,000 failed it.

## A broken connection

The root cause was that a broken connection lost messages, and nothing but a new era could make up for
them. Between working nodes that is a rollback. For a newcomer, eviction was the cheaper way to a new era.

| Option | Why not, or why |
|---|---|
| Have the newcomer drop its shadows and pull them again | Mends only newcomers. Feeds, pulls, grants and confirmations would each need a way to restart |
| Resend inside the TCP transport | The simulator would not run it, and a second fabric would have to write it again |
| Number and resend in the protocol (`core/post`) | Chosen. One class of under 200 lines, below everything else |

Only the third was built. A message is kept until the peer has counted it. Counts ride on messages that go
the other way, and one is asked for after 128 KiB. The transport takes a message by reference, so keeping
it costs no copy. A reset now costs a round trip, and the detector no longer hears of it.

**Wrong guess.** At first a link counted as out of reach until a resent message had arrived, and was probed on
its own lane. In the simulator one chunk can take longer than the failure timeout, so a single reset still
evicted a node (3 seeds of 6,000). Probes now take the control lane, and a resend that is only slow accuses
nobody. A link that passes probes and nothing else is reported once two resends have timed out.

## A bad link

The old detector guessed from past complaints which end was at fault. Most wrong guesses were about links that
had healed, or whose one end was simply cut off. So the link is now *tried*: it must go on failing for 2 s while
both ends keep answering the coordinator. That cannot happen across a partition or to a paused node.
The price is that a bad link between working nodes stops the job for about 1.5 s longer.

A newcomer at a bad link is left out of waves, and stays. After six timeouts it is evicted after all, so that
a machine whose network is broken is given back in the end.

## Whose side wins

With those two changes and the strict check, 9 of 100,000 seeds failed it. What they and later ones showed:

- A newcomer that had been put to work in the ledger, and had not heard so, did not stand for election. The
  cut-off coordinator then evicted it. Votes now go by the ledger's record.
- A coordinator that held nothing counted itself as a vote, and won a tie against the only owner.
- Twelve sampled nodes of sixteen gave the smaller side a majority. The sample is now 32. In a larger job a near
  tie can still go either way, and the simulator's jobs are too small to show that.
- One moment of contact, between two partitions, was taken for being in touch. The roll call must now be
  answered in every round for as long as the suspect is given.
- Across a one-way cut, the larger side needs a timeout even to notice. The smaller side's coordinator now waits for that.
- A coordinator that is out of touch no longer takes a silent node's host-mates with it. And when it has evicted
  the dead it waits again, since the living may only now be a majority.

## A verdict and the ledger

An eviction used to wait in the draft for as long as the ledger was away, and then fell on a node that had long
recovered. Giving no verdict while the ledger is away leaves a gap, since the ledger may go just as one is given.
So a verdict that is not confirmed in half a timeout is taken back, and the write that carried it is replaced.
If that write did land, the next goes over it; it was never published. The era is not taken back, so this case
still costs a rollback.

## What a ledger forgets

A release's receipt was only in the record. It is now logged too, and a coordinator that finds the ledger older
than the history takes up receipts and deadlines from there. That left seed 506854: the disk was full, every node
had gone, and the ledger was wiped, so there was no trace anywhere. A request now names the term in which it was
first heard. If the job may have forgotten something since, a request with no receipt is refused, not granted.

The same three faults reused a layout's number (194474), and lost a line of output that a checkpoint had gone past
(589000). Numbers now leap whenever the job may have forgotten, and a checkpoint waits for the history itself.
No script reaches that last fault; only its seed did.

## Holders

`layout` listed no holders while a recovery took stock, or under a successor that had never seen the save's
layout. It now waits for the stock, then lists the copies that were found, and a successor is handed both.
The simulator checks the holders in every answer. That check failed about one seed in 2,000 at first, and
showed too that a handover could lose an `exposed` event.

## Found on the way

These are rarer than one seed in 100,000. The first two have tests of their own. The rest are held only by their
seeds; a script for the last failed to reach it.

- Each election raises the record's version, so two in a row could hide that the ledger was older than the history.
  The record now counts them.
- A coordinator that could not open its segment read the history as a follower does, without the last batch, and so
  left a resize open. It now reads all that it is going to seal.
- A deposed coordinator evicted its successor through a ledger that had just been restored. The roll call, and a write that
  gets no answer, now also look for a successor in the history.
- A save that was first kept with one copy, and made whole later, was reported without a sync. A power cut at that
  moment took the event back, and the successor went to a checkpoint (6146253 in a storm).
- A paused coordinator woke with a layout that a wiped ledger had forgotten, and took a new one of that number for it
  (216050). Nodes now forget all layouts when the era changes.
- A superstep that was checkpointed twice took both places on disk, so damage to it went back to the start.
- An old owner heard of a later commit before it heard of its own switch. It took the move for aborted, kept the tile,
  and was never released (255524). A move that was once committed now stands.

## Scripts

A seed tells another story after every change, so these cases are also scripts in `tests/scripted`. Of its first
16 scripts, 13 fail on the code as it was before. The other three hold what the rewrite could break; one is for
a fault that it did bring in.

## Where it stands

On 8-core virtual machines, at `992cb48`: 24 campaign rounds of `orchard` (480 faults, seed 9400) kept every promise,
stalls and recovery times apart, which were not judged. So had 46 rounds on the way there, among them seed 9205.
In two lone silences each, the job stepped again 0.8 s after a node's timeout, and 1.6 s after a coordinator's.

Two changes were to the simulator itself. A sync by a file's own writer did not reach the file server (88297). And a
swap that landed late on a restored ledger was taken for the job's newest decision (8006167 in a storm).

A commit that waited behind another write (423250), and a partition after most nodes have died, are [closed](deadlines.md#smaller-things).
