# Changing the tree while it carries the barrier

Nodes report the end of a superstep up a tree, and that tree changes when nodes come or go. With 1,000 processes, one
superstep waited 4.7 s for the new tree's connections. We chose to keep the old tree in use until the new one has answered
once, and with four smaller changes the worst such wait fell to 0.9 s. This still stands.

**The problem.** On 1,000 processes with 4.5 Mbit/s links, a doubling stalled 1.0 to 1.3 s, and one release 4.7 s.
A tally counted only if the whole tree agreed on its shape. So after each change no superstep could end until the
news had gone down, over new connections, and tallies had come up.

**How we looked.** A throwaway build logged, on every node, when each version and each cursor came and when its
tiles were done. Half of `thousand`, with half the state and link rate, fits 8 cores and has the same news for its
links. It stalled 3.0 s in the release, when a delta of 3 kB took 4.1 s to reach everyone. The simulator got a delay
for each new connection (`handshake_s`), and news now queues there behind other news. With 0.3 s a handshake, 100
leaving 250 stalled 1.7 s, and 400 leaving 1,000 stalled 35 s. The first is now a test.

## Two trees at once

| Option | Why not, or why |
|---|---|
| Write changes only early in a superstep | We had that, with five constants. News can take longer than a superstep. |
| Fixed positions | Somebody must still replace an inner node that leaves. It helps, and we do it too. |
| The order names the tree, as it does the layout | Nodes would have to learn when their connections are open, and say so. |
| **Run both until the new one answers** | A whole tally over the new tree proves that its news has come and its connections work. |

A node keeps its place in up to three shapes, and sends orders and tallies in each. The coordinator uses the newest
shape that has given a total, and the order retires those before it. A switch still needs the newest shape, as only
that counts the newcomers. So a late commit now costs a superstep in the old layout instead of a stall. The barrier
waits up to 0.1 s after a commit, which is enough on a healthy network.

An old shape survives the loss of a leaf, so leavers go to the end of the list as soon as they are named. Other
members keep their positions, and a gap is filled by one member instead of by all moving up. An old shape does not
survive a recovery, a new coordinator, or the release of an inner node, which needs over seven eighths to leave. The
barrier then waits as it did.

## What was behind that

Each of these showed only once the one before had gone.

| Seen | Cause | Change |
|---|---|---|
| 10.6 s, simulated | A released node that spoke again was sent the whole record, each time. Children whose news was slow then asked for it too. | A **dismissal** of a few bytes. A child asks only if it cannot read a delta. |
| Kernels 0.7 s late after a commit | Thousands of handshakes at once, each with two certificates: 1.86 ms and 1,500 bytes. | A pre-shared key: 0.55 ms and 544 bytes. |
| Cursors 0.9 s late while 250 joined | We take it to be the coordinator's link: each join made two connections to it. | A first join does not ping. |
| One cursor 0.9 s late, under a parent of newcomers | We take it to be news: 11 copies at once overflow a queue of 48 kB, and orders are dropped. | The **courier** has 16 kB on its way at a time. |
| A barrier 0.7 s late in the release | Nodes saw leavers exit before they had the news, and each dialled the coordinator to say so. In the simulator 150 nodes made 1,400 accusations. | Only its neighbours in the tree report a leaver at once. |

We thought of pacing news by the measured link rate, which needs no answers. But a job with saves off has none.

| Stall (s) | Doubling | Release |
|---|---|---|
| 1,000 processes on 32 cores, before (three runs) | 0.96-1.32 | 0.60-4.71 |
| Two trees, dismissals, keys and joins (two runs, `3842dfc`) | at most 0.81 | at most 0.43 |
| And the courier (two runs, `33b2346`) | 0.17, 0.37 | 0.27, 0.90 |
| 500 processes on 8 cores, before (one run) | 0.85 | 3.01 |
| Two trees (one run) | 0.67 | none, but a rebalance had raised its baseline |
| And dismissals (one run) | 0.77 | 0.58 |
| And keys and joins (three runs) | 0.18-0.66 | 0.26-0.58 |
| And the courier (three runs) | 0.21-0.38 | 0.28-0.44 |
| And fewer accusations (three runs, `c506ad6`) | 0.29-0.45 | 0.27-0.47 |

All of these had the extra logging. The runs vary much, so no single change is proved by them alone.

## What is left

- The last change has not run on 1,000 processes, so the release of 0.90 s stands as the worst there.
- A drain's supersteps run 0.3 to 0.45 s long while shadows catch up. That is most of the gate of 0.5 s.
- News is no smaller: 18 kB for a drain of 400, which takes 2 s to reach everyone, and 4 s while 500 join.
- Arrivals over 4 s make several waves, of which the first takes too large a share. A rebalance follows.
- A crash 25 s after the doubling can still undo it, as the last whole save may be of the old layout.
