# A survivor falls behind

**This is not in the product.** We built a rule that takes seeds and second copies from a survivor that falls behind in a deep drain, and gives them to the others. Its code is commit b397d207.

In the simulator, with one link of 14 at 55%, the last of 50 leavers goes after 77 s and not 119. It gains nothing with short supersteps, or if a node also crashes.
It was left out since it sometimes moves tiles among equal links, which fails one of its own tests. Nor has it been through the whole suite, or run with real processes.

## The problem

[On 256 machines](where-the-time-goes.md) half of the survivors had their seeds after 34 s, and one had them after 64. The commit waited for it, and then for a superstep of 30 s to end.

`Laggards` did not act, since it sets aside only newcomers. A survivor cannot be set aside: it has tiles, and the job needs its link.

The simulator shows the same. A survivor takes in 8.2 shares in 64 s, so at 55% it needs 116 s. The drain then ends only because of its deadline, at 119 s.

## Options

Only the last was built. The others were judged from the code.

| Option | Why not |
|---|---|
| Plan by each link's rate in earlier saves | The slow machine fetched its second copies as quickly as the rest, in 45 s. So it was slow only for a time |
| Plan the drain again, as for a newcomer that lags | Shadows are kept, but a new plan deals all keepers afresh and withdraws [the early cut](the-early-cut.md). Its reserves and copies would cross again, and seeds would no longer outlive a crash |
| Move only seeds | Second copies are 4.6 of the 8.2 shares |
| Move only second copies | They cost no compute, but the commit waits for the seeds |
| **Amend the drain, its target and its cut in place** | Built |

## The rule

1. Once a survivor is behind, each receiver reports, for each source, the first tile that it has not asked for. It asks in order, so it has not asked for any later one either.
2. The coordinator compares rates once the middle survivor has a quarter of its seeds. A survivor is behind if its rate is under 70% of the middle one's, and it has six seeds fewer.
3. Its last seeds go to the others, until all would have theirs together. Its second copies follow in the same way. It has begun none of them, since seeds come first. This is looked at again every second.
4. A tile that gets a new owner keeps its keeper, and its copies stay as far apart. A helper stays within its memory, and its superstep grows by half a stall budget at most.
5. The resize keeps its number, and names its former target. A report counts for the commit only if it names the same one, since a helper's older report would vouch for tiles that it has not got.
6. The cut moves to the new target by a revision. A node drops any copy that it had pinned from an unchecked shadow of a tile which now goes elsewhere.

A seed that is asked for between the report and the amendment crosses twice. To make that rare, the survivor keeps at least a stall budget's worth of seeds.

## Figures

Seconds, in the simulator, with one seed each. The story is that of the early cut: 64 to 14, with 1,728 tiles and supersteps of 4 s, which become 18. The command needs that commit.

```
build/bin/bellows-story '{"nodes": 64, "tiles": 1728, "state_bytes": 4294967296, "link_mbit": 72,
  "plan_s": 0.05, "acts": [{"release": 50, "slow": 1, "slow_share": 0.55}]}'
```

| Slow links | Last release: without, with | Switch: without, with | Node-seconds lost: without, with |
|---|--:|--:|--:|
| None | 74.5, 74.7 | 37, 37 | 3,340, 3,340 |
| One at 55% | 119.1, 76.6 | 93, 57 | 4,910, 3,470 |
| Three at 60% | 119.0, 84.3 | 75, 58 | 4,760, 3,720 |
| One at 50%, and supersteps that become 30 s | 119.0, 75.7 | 90, 49 | 4,690, 3,250 |
| 256 to 56, one at 55%, and supersteps that become 30 s | 119.1, 79.3 | 90, 79 | 18,190, 15,110 |

The runs without the rule were made before an unrelated change to elections. The following are of the version before the last, and nothing was tuned to the last six.

| Slow links | Last release: without, with | Switch: without, with | Node-seconds lost: without, with |
|---|--:|--:|--:|
| One at 65% | 119.0, 80.3 | 92, 56 | 4,850, 3,600 |
| One that drops to 40% after 12 s | 119.1, 77.6 | 101, 38 | 6,080, 3,520 |
| One at 30% | 118.0, 81.2 | none, 57 | 6,530, 3,750 |
| One at 40% for only the first 12 s | 77.4, 76.9 | 56, 38 | 3,350, 3,440 |
| One at 55%, behind 2:1 uplinks | 119.1, 77.8 | 93, 57 | 5,940, 3,860 |
| 64 to 28, two at 50% | 65.0, 39.6 | 33, 15 | 1,680, 1,160 |
| One at 55%, and supersteps of 0.5 s | **118.0, 119.0** | none, 77 | 5,150, 4,980 |
| One at 55%, and another survivor crashes after 35 s | **119.1, 119.1** | | |

No run with the rule counted more bytes of seeds than have to move, or stalled for over 0.6 s. We did not count second copies or reserves.

A copy with its thresholds all but removed made about 220 amendments in random deep drains with faults. Only one seed failed, and it fails without the rule too.

## What each change gave, and wrong guesses

| Version | One at 55% | Three at 60% | Equal links |
|---|--:|--:|---|
| None | 119.1 | 119.0 | |
| Rates since the drain began; behind at 80% | 84.5 | 88.7 | Nothing moved on a flat network |
| Rates over the later half of that time, and helpers chosen by their work | 78.4 | 84.4 | Behind 2:1 uplinks 12 seeds moved, and cost 0.3 s. With six survivors of 24 seeds each, all three runs moved some |
| And six seeds fewer | 78.4 | 84.7 | With six survivors of 81 seeds each, two runs of three moved some |
| And behind at 70% | 78.0 | 84.7 | Nothing moved in those three runs |
| And receivers report their next tiles only after a first amendment, which moves nothing | 76.6 | 84.3 | **One of the three moved some again** |

We had taken the mean rate to be good enough. But for the first 10 s all survivors wait for the leavers, whose links carry the reserves too. A slow link then hardly shows, and the rule gave away too little and too late.

We had also taken equal links to give equal rates. For several seconds they can differ by a quarter. Three quiet runs were luck, and did not show that the threshold was right.

At first every receiver in a deep drain reported its next tiles. Those few bytes changed the simulator's stories, and two tests failed where no tile had been moved.
`Scale.AJobGrowsBackInAMinuteThoughANodeCrashes` allows 66 s. Over three seeds it takes 52 to 66.7 s without any of this, so other changes can tip it too.

## What is left

- **A passing lag is taken for a slow link.** A survivor might have to stay behind for several looks. The one false move whose cost we measured cost 0.3 s.
- **Short supersteps gain nothing.** We did not trace why.
- **The commit often comes a superstep later than with equal links.** The helpers have a few more seeds, and we take the last of those to miss the cut's step. We did not trace it. With supersteps of 30 s that can set the time of the release.
- **A recovery gives the slow survivor an even share again,** and its fetches are not amended. So with a crash the drain still ends at its deadline.
- **A survivor that slows only after its last seed** keeps all of its second copies. So does one at over 70% of the others' rate.
- **Only a slow link was simulated.** We do not know whether the real machine's link or its processor was slow.
- **The helpers keep their extra tiles** until balancing finds them worth moving. With one slow survivor a superstep is 2 to 3% longer, and with three 5%.
