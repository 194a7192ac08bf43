# A drain goes first

**The problem.** A survivor of a deep reclaim took in 8 to 10 Gbit/s, and needs 13. [The job's own supersteps and the pacing](the-reclaims-ceiling.md) held it back.
**The choice.** Supersteps wait while a drain takes over half of a survivor's processors, and windows no longer take busy processors for a full link.
**The number.** 13.4 Gbit/s where e699a4ad has 9.0, or 0.43 of plain streams where the target was 0.45. Most of that is from the first change.

Nine nodes of Kestrel with 1 GiB each become two, on 32 cores of an EPYC without AVX-512. Each survivor has five cores of its own, and plain TLS streams carry 29 to 30 Gbit/s into those.
A rate is the eight shares that a survivor is owed, over the time from the request to the last release. The variants were switches in one build, and their jobs were stopped early, so no digest was compared.

## The rule

A node measures what its threads other than the kernels' use, over a tenth of a second, less what they use at rest. If that is over half of its cores, it says so. No more than 16 cores count, as there are no more lanes.
While a node that stays says so, a boundary waits until its superstep has lasted 85% of the stall budget.

The rule gives the cores back by itself. On a full link, behind a slow disk, or when the drain is waiting for a boundary, the processors fall idle and the boundary passes.
A superstep that is longer anyway is not held. Its kernels already have a lower priority than the lanes.

| Supersteps wait | Gbit/s | Kernels, core-seconds for a GB owed |
|---|---|---|
| Never | 8.9, 9.4 | 2.1-2.3 |
| Above a third of the cores, but not at the boundaries that check shadows and switch | 12.0, 12.1, 13.2 | 1.0-1.1 |
| Above a third, at every boundary | 12.9, 13.5, 14.1, 15.0 | 0.5-0.8 |
| **Above half, at every boundary** | 14.1, 14.5 | 0.6-0.7 |

**A wrong guess:** that the boundaries which a drain needs should pass at once. Each brought another replay of every shadow, and full processors gain nothing from another order of work.
These runs had one or both of the last two changes to the windows, below. The wait was then 70% of the budget beyond the busiest node's kernels. It is now a fixed length, since a drain slows those kernels, and the two together could have been a stall.

## The windows

These matter where supersteps do not wait, as on a node with many cores. So they were timed without the rule, in turn.

| Each with those above it | Gbit/s |
|---|---|
| As it was | 9.0, 9.6, 9.8 |
| Only small chunks are held to what the link carries in a moment | 10.0, 10.0, 10.3 |
| A chunk's wait for a lane's thread is no delay, at either end | 10.1, 10.2, 10.8 |
| With no queue, a window on a fast link grows as on the empty path | 10.6, 11.6, 11.7 |

**We had blamed the window's delay, and that was the least of the three.** Counting the refusals of a grant showed 34 to 79% to be by the limit on all flows together: 40 ms at the best rate seen so far.
Busy processors made a round trip 35 ms, so the rate could hardly pass what it had been. That limit is for thin links, on which a chunk cannot shrink any further.
The window's growth was slow for the same reason: it adds half the target delay to a round trip, which is 8% a round at 30 ms. Across a rack's uplink it still grows so.
The last row's growth, by half in each round, overshot to a queue of 26 ms in a model of a link with 20 ms of busy processors. A round now adds no more than the target delay. That was not timed by itself.

With the rule, the windows' gain is within the noise: 13.1 and 14.4 without any of the three.

## All together

Whole jobs, in turn, after the machine's memory had been touched once. Every digest was an undisturbed job's. 58d9e89d has other changes too, among them [the early cut](the-early-cut.md).

| | Gbit/s | Share of plain streams | Stall, s |
|---|---|---|---|
| e699a4ad | 9.0, 9.2, 6.3 | 0.33, 0.31, 0.21 | 1.8, 1.3, 1.4 |
| 58d9e89d | 10.9, 13.4, 13.5 | 0.38, 0.43, 0.45 | 1.7, 1.7, 1.7 |

That is less than the switches gave, and 7 to 12 supersteps ran, where they had let about 6. We have not found out why.

## What gained nothing

| | Gbit/s |
|---|---|
| 24 more transfers at once, with the second row's rule | 10.4, 12.7 |
| No limit on copies from leavers while others are on their way, with the same | 12.0, 13.4 |
| A window that is kept through a pause, with the third row's | 12.1, 15.4 |
| A short time slice for the lanes, with the same | 13.1, 14.6 |
| Kernels at the lowest priority, with no rule and no window | 12.2, against 14.1 |

## What is left

A survivor's cores are busy for 85% of the release. In core-seconds for a GB that it is owed:

| Lanes | Room and the save's own copy | Kernels | Protocol, checks and unpacking |
|--:|--:|--:|--:|
| 0.9-1.0, of which the cipher 0.45 | 0.55, of which fresh pages 0.3 | 0.55-0.7 | 0.2 |

- **Fresh pages** are nearly all touched ahead, and only 0.05 on the lanes. A survivor grows to five times its size, and its old save must stay until the new one is whole, so there is nothing to use again.
- **Memory that a virtual machine has never touched** costs far more: the first two reclaims on a fresh one took 15 and 8 s with the rule. The other figures here are from after that.
- **The first seed** comes after 0.8 to 1 s, of which 0.5 to 0.7 is for a skewed stretch to end. That does not grow with the state, so it is a fifth of this release and under 1% of a full-size one.

## With 256 GB

With `--memory` at 10.9 first shares, each survivor spills about 7 GB, by arithmetic. One run each, with the second row's rule:

| Scratch | Gbit/s |
|---|--:|
| One virtual disk for both survivors, which wrote 1.9 GB/s by itself | 5.2 |
| In memory, to stand for a disk that is no limit | 10.0 |

So the disk set the pace, and not the supersteps. Beyond that, spilling costs about 0.9 core-seconds for each GB owed, which we put down to the file system's own fresh pages. **This is not mended.**
To write past the page cache would spare those. But on that kind of disk, three writers of 1.5 MB files took twice as long so.
