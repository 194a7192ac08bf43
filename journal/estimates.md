# Estimating a release, and the memory that it needs

`bellows release` predicts how long it will take to return nodes, and we aim to be within 25%. In 41 of 147 simulated
releases it was not. We made the prediction step through the supersteps one by one, and measure rates for whole machines as
well as for nodes. For a release of 48 nodes of 64 that took 63 s, the prediction went from 40 s to 60 s. The method still
stands. It knows nothing of the links before the first save, and can always be one superstep out.

## The problem

The estimate is to be good to 25%. Over 147 simulated releases, of many sizes and at three points of a
superstep, 41 were not. There were three causes.

- **Supersteps.** On fast links the time is set by boundaries, which the formula took as an average. It now
  steps through them, starting from where the job is.
- **Uplinks.** A shallow release is mostly one save, and a save behind uplinks is slow. The coordinator now
  times its saves. A deep one has the opposite error: the rate learned from saves was half a link, which gave
  117 s for 72. With racks it now takes the best receiver's rate.
- **The release itself was erratic,** by a whole superstep. See [deep-shrink.md](deep-shrink.md).

A wrong guess: that a save's slowness is all faces, which a leaver would pay twice. A site with 6 TB has
hardly any faces, and its saves were just as slow.

## Real processes

An 8-core virtual machine, `--scale 0.5`, paced by sleeps. The rows for `deep` are from builds a little
before the last change to the order of tiles. The others ran with fewer supersteps after the release.

| Scenario | Runs | Released, s | Estimate, s | Peak, of `--memory` |
|---|---|---|---|---|
| `shrink` | 1 | 15.3 | 14.4 | |
| the same behind 2:1 | 1 | 16.8 | 17.5 | |
| `deep` | 3 | 74 to 75 | 79 to 80 | 90% |
| the same behind 2:1 | 1 | 72.4 | 82.5 | 91% |
| the same with skew | 1 | 75.2 | 82.1 | 89% |
| `lean`, while it missed a boundary | 3 | **38 to 41** | **19 to 22** | 82% |
| `lean` now | 3 | 21.9, 19.2, 20.7 | 21.9, 19.4, 21.0 | 80% |
| the same at full size | 1 | 22.7 | 22.3 | 81% |

From 16 nodes to 4, memory for 1.6 shares peaked at 87%. With 1.5 the job suspended itself, as it should.

## The lean site missed a boundary

With real processes it did, though never in the simulator. Its survivors must check every shadow in one superstep of
18.4 s, and each miss costs another. The estimate was right, and the release was wrong. There were two causes.

**Gaps between kernels,** 1.8 s in all. A shadow that had never run was taken for a long kernel, and so was not
queued ahead. Before a trace showed that, we tried waiting 0.75 s instead of 0.3, and running all owned tiles
last. Neither helped, and each stalled the superstep by over a second.

**Noise taken for a crawl.** With the gaps gone it still took 41 s. Logging why each survivor was not ready showed
one unchecked shadow in 320, with nothing left to run. It had matched its owner. But its kernel had once taken 70 ms in place
of 44, and a shadow that was timed in a crawl must be tried again. Simulated kernels vary by 2%, so none ever did that.
Now they are tried again only if the time that is forgotten is more than a commit tolerates anyway.

## Shared links

On 64 machines with several nodes each, estimates were 35 to 57% too low. Each node was given the best rate that it
had had, and they cannot all have it at once. But a node that is left alone on its host has the whole link, and
there the estimate was too high. No node ever sees how fast the link is. The busiest host's bytes over the time of a
save do tell, so a release is now reckoned host by host too. On the testbed, with `host_nodes`, one run each:

| Who leaves | Released, s | Estimate before | Released, s | Estimate now |
|---|---|---|---|---|
| 48 of 64, whole hosts of 4 | 63.2 | 40.4 | 63.5 | 60.5 |
| 28 of 70, whole hosts of 7 | 15.0 | 10.9 | 14.9 | 14.2 |
| 48 of 64, as the job chooses | 23.8 | 41.0 | 26.0 | 20.4 |
| 28 of 70, as the job chooses | 8.2 | 11.0 | 8.1 | 9.2 |

The 64 machines were not used again. Their shallow releases took 25 to 34 s, with a slow start of the seeds that
the testbed does not show. The estimate may still be low there.

## Two tests had been loosened

One asked 3.7 s into a superstep, because at 3.8 s a skewed release of one node took 37 s for an estimate of 25.
No estimate could have met it, as the same release took 21 s when asked at another moment. A shadow of 2 s came a
moment too late for its superstep, and that debt was paid at a tenth or two of a second each time. With even costs, a
kernel of 0.16 s could not start in the 0.1 s that the barrier would wait, and a release of 6 s took 10. So a drain
now waits for at least one kernel, up to 0.3 s. Over 16 moments of a superstep, the skewed release takes 22 to 31 s, and
the even one never misses a boundary. The test asks at 3.8 s again.

The unit test held the switch to within 10% of the seeding plus a whole new superstep. That stopped being true
when leavers began to wait for their seeds: the deep shrink switches at 36 s, not 46. It is held to 10% again, of the seeding plus
half an old superstep.

Timing both halves of simulated drains also showed that the estimate had two errors which cancelled. It had the seeds up to
50% too slow, and the save 2 to 4 s too fast. Each half now loses what a plain save does to its stragglers.

## A constant that was tuned to a test

Faces and seeds hinder each other, and the estimate learns by how much from the saves. That figure was capped by `kMostHindrance`, whose value had been chosen so that one test passed.
It is gone. Without racks, the cap is now the time that the save would take alone. With racks, it is the unevenness that sizing already allows for.

We checked this on 110 simulated releases at 11 sites, seven of which no test uses, and 107 were within 25%. The others were estimated at 0.68 and 0.74 of what they took (one node of 32,
with supersteps of 1 s) and at 1.31 (fast links behind 2:1 uplinks). A model of the racks, with no hindrance at all, was simpler but gave 0.73 in a test.

**A test timed the wrong nodes.** It held the estimate for a request that comes 10 s into a drain against the slowest leaver's time, which ran from a signal
10 s before that request. So an estimate of 33.3 s failed against 44.6 s, when the last node went 36.7 s after the request. It now times from the request, to the same 25%.

## Still wrong

Before the first save nothing is known of the links. And a release that takes two or three supersteps can
always be one out, if noise makes it miss a boundary.
A request that has to queue behind a skewed drain was estimated at 1.27 and 1.46 of what it took.
