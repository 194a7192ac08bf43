# Catching up

A node that joined a large job waited 24 s for work, although its tiles had arrived after 11 s. Its copies were out of date
on arrival, and it had almost no spare time in which to bring them up to date. We made the new node forecast when its last
tile would come, so that the old owners could send fresher ones, and the wait fell from about 21 s to 12.5 s. The forecast
has since given way to [a single controller](one-controller.md) for all resizes. Running several grows side by side still stands.

Figures are for 32 to 58 nodes in dribs, or 32 to 64 at once, on the testbed on an 8-core virtual machine,
paced by sleeps. Each is one run, and two figures are two runs. Every digest was exact.

## The problem

A newcomer in dribs was in use after 24 s at full size, and after 35 s on separate machines, against an aim of 20.
Its seeds had crossed in 11 s. It then followed for two or three supersteps, or until the job was slowed for it.

We suspected a change to the rule for readiness, since an earlier commit had taken 17 s. We never bisected it.
The history of one simulated run showed two causes, and both were older than that.

**Stale seeds.** An owner left the tiles that were to move until last in each superstep, so that a seed could be
replayed and checked at once. But twelve seeds are in flight at a boundary, and those then owe *two* supersteps. That
is 0.75 s of debt. One newcomer among 64 has 0.1 s to spare in a superstep.

**Four waves at most.** A fifth newcomer waited for a whole wave to end.

## Options

| | Why not |
|---|---|
| Slow the job until the shadows catch up (as it was) | 0.15 s on 64 nodes costs more than one newcomer idle for two supersteps. It is also the stall. |
| Fewer seeds in flight | Shrinks the debt, but leaves the link idle when sources are busy. Not built. |
| Always compute before seeding | No debt, but the last seeds can only be checked a superstep later. Not built. |
| Compute before seeding, except in the superstep in which the seeding ends (shipped) | |

The future owner forecasts that superstep from the rate of its seeds, and tells the owners. A wrong forecast
costs time, and nothing else.

## What each change gave

| Change | Dribs: in use, s | Node-seconds lost | Jitter at rest, s |
|---|---|---|---|
| Before | 20.5, 20.4, 21.0 | 485, 495, 479 | 0.47, 0.54, 1.05 |
| The forecast, and up to 16 waves | 12.5, 12.5 | 378, 405 | 1.06, 1.13 |
| Kernels of up to 0.1 s queued ahead | 13.4 | 381 | 0.19 |
| A newcomer's share allows for those who will follow | 13.3 | 311 | |

The first two changes went in together, so their shares are not known. The host grew busier after the first two runs.
We blamed our own change for the jitter, until the old build did the same.

**The jitter** was gaps between kernels. Each 44 ms kernel waited for the protocol's thread to hand over the
next, and that thread waited for a core whenever all nodes pinned a save. The save interval and the reuse
of copies' memory changed at about the same time, and have a share in the gain.

**The slowest node in dribs was always an earlier newcomer.** Its tiles are frozen until its switch, so it cannot
give any to those who come just after it. It now takes its share of a job with as many more nodes as came during
the last wave. The rest is spread over so many old nodes that it does not show.

## What failed

- The first forecast used the mean rate since the plan, which includes handshakes and slow starts. It told the owners
  of a doubling that the seeds would be late, and one run took 11.3 s instead of 7. Where there is time to
  spare, a debt is cheap and a lost superstep is not, so the forecast now hopes.
- A doubling commits 0.5 s after its last seed, because shadows wait for their neighbours' seeds before they
  replay. Asking for the missing faces near the end gave 5.9, 6.0 and 6.2 s against 6.2 and 6.3, for a fifth more
  forwarded bytes. It was left out, until [later](doubling.md).
