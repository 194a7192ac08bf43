# Stalls and deadlines

The simulator's check on stalls had gathered five exemptions, and without them 195 of 6,000 runs failed. This entry removes
the causes one by one, mostly copies that had fallen too far behind the job, until none of 12,000 runs missed its deadline.
The checks still stand. The mechanisms have been replaced by [a single controller](one-controller.md) for all resizes.

**The problem.** [The audit](audit.md) found five exemptions in the checks of stalls, releases and idle nodes.
With all five taken out, 195 of 6,000 calm seeds failed, and 2,453 of 60,000 with faulty newcomers. Most
stalled in a drain.

## Debt

A shadow that is behind the job has a *debt*. A node that will be the slowest after a drain has no spare
time, so it pays at about a second a superstep. With supersteps of 17 s, one superstep of debt takes four
minutes. The job used to pay by stalling for up to 15 s whenever a deadline was near.

Deleting that alone was not enough, so the debt itself had to go. Each row adds to the last, on calm seeds.

| Change | Missed 120 s, of 12,000 |
|---|--:|
| Never hold a superstep for more than a second | 65 |
| At most 2 s of seeds in flight, and seed again what lags | 14 |
| One agenda for a node's own tiles and its shadows | 11 |
| Hold for a kernel that is still being timed; commit at the last chance; judge by the wire | 0 |

The last row changed the check too: the 11 included releases whose seeds alone took over 120 s.

- **Seeds grow old from the moment that they are pulled.** Twelve that share a slow link all arrive late.
- **A fresh seed cancels a debt.** At first every lagging tile was renewed at once. On a slow link that made as
  much debt as it cancelled, five supersteps running. Now only as many go as can cross in half their lag.
- **Threads.** A costly shadow that ran over a boundary was then put last, and so ran over the next, for ever.
  A costly tile that was still being saved lost its thread to cheap ones. And costliest first is not always best,
  so the agenda tries the tiles' own order too. That closed the exemption for the costliest tile.

One stall is left: at the last chance the coordinator commits a drain that is behind, and says so.

## Crawlers

The plan takes a newcomer to be as fast as the rest, so a crawler used to set the pace. Owners now send their
costs, and a newcomer knows its own slowdown from its first kernel.

What went wrong on the way:
- A renewed shadow kept its check, and a crawler was committed without having been timed again.
- The kernel of a dropped shadow held a thread for a minute, unseen.
- Forgetting a crawl also forgot true costs, where two owners differed in speed.
- Blaming a drain's only receiver made 380 plans in two minutes. It now gets time to recover, and is then used
  at its speed. A scripted test found that one which *stayed* five times slower was never used at all.

## The tree

A superstep cannot end until news of the tree's shape has gone down and tallies have come up. With full links
that takes up to a second, and a burst of demands changed the shape again and again. Changes now wait for an
overdue barrier, and a leaving coordinator waits for the burst to end.

## Idle nodes

The exemption had saved 18% of runs, so we expected a large flaw. There were small ones: with it gone, 4 calm
seeds of 6,000 failed. A count of an exemption's uses includes runs that would have
got there a little later. A kept shadow stayed pinned to a node too slow for it; balancing filled one node by emptying another; a node with no tiles never lost its handicap.

## Thin links

The `converge` campaign had been moved from 2 to 8 Mbit/s. At 2, timed, 4 of 20 rounds broke a promise, and one
stalled for 19 s. Twelve flows at their smallest window filled the 50 KB queue, so now all of a node's flows together
hold 40 ms of its link. That left 2 of 16, both just before or after a switch. A newcomer was ready while its forwarded
faces were seconds behind, because only compute was counted. With that counted too: 0 of 16, and 1.43 s at worst.
The transport's timeouts changed in between as well. These are on an 8-core virtual machine.

All of this has since been brought under [one rule](debt.md).

## What the checks still allow

Each is worked out from the scenario. The counts are of 30,000 seeds.

| Allowed | Why it must be | Seeds |
|---|---|--:|
| One announced stall, if the deadline could not be met with 2 s a superstep | Both promises cannot hold | 55 |
| A release later than 120 s, by the wire, the replay and four supersteps | One link can need 250 s | 6 |
| A drain goes at a crawler's speed, if the others cannot hold the tiles | The job must run there, or stop | about 7 |
| A node idle though there are tiles enough, if any of them would slow the job | It may be half as fast | 480 |

The first two are models of this protocol, not proofs that none could do better. A job that stood still while its
seeds crossed would have nothing to replay.

The deep shrink from 32 nodes took 74.5 s before and 73.0 s after, with stalls of 0.07 and 0.26 s. Those are single
runs on the testbed.

## What still fails

One of seeds 1 to 130,000 failed at `70b7d77`, on a stall of 2.16 s. Forcing the weather finds more. Those that we read
were of three kinds: a change of the tree that meets full links and a held superstep; one long superstep that
makes a newcomer think it has time (seed 248102 with faulty newcomers, 2.49 s); and links so slow that a chain of
resizes outlasts the check's patience.

With six mechanisms switched off together, 5 of the 11 stories in `tests/scripted/stalls_test.cpp` fail. We have not
shown that the other six catch the flaws that they describe.
