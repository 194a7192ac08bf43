# A survivor falls behind

**The problem.** A deep drain waited for its slowest survivor. [On 256 machines](where-the-time-goes.md) half had their seeds after 34 s, and one after 64. The commit waited for it, and so did the leavers whose second copies it was to keep.
**The choice.** Nobody measures a rate. When most nodes have all but finished, their links are free, and they take on what the others have left.
**The number.** In the simulator, with one link of 14 at 55%, the last of 50 leavers goes after 78 s and not 119.

## The rule

`most_usual_backlog()` is asked of seeds and of second copies. More than half of the nodes must have at most 12% left. A node is then behind if it has a stall budget's worth more to fetch than they.

1. **Its last seeds are redealt,** once in a drain. The resize keeps its number, and names its former target. A tile keeps its keeper, and its copies stay as far apart. A taker stays within its memory, and within half a stall budget of what three quarters of the receivers need for a superstep.
   Each receiver reports the next tile that it will ask of each source. Only those beyond the next second's worth are taken from it.
2. **Its second copies are fetched by others as well.** These are the copy moves of a shallow drain. It stays their keeper, and goes on fetching. But a leaver needs only two holders that stay, whoever they are.
3. **In a recovery, a node that has its own tiles goes on to its second copies.** It used to wait until all had restored, with an idle link.

Three things keep the first safe:

- A report counts for the commit only if it covers all the bytes that its node is now to get. A taker's older report would vouch for tiles that it has not got.
- The cut moves to the new target by a revision, before any commit. A node then drops each copy that it had pinned from a shadow which will never be checked.
- The early cut is timed by the middle receiver and a redeal, and no longer by the slowest.

## Figures

Seconds to the last release, in the simulator, with one seed each. 64 nodes become 14, whose supersteps take 24 s.

```
build/bin/bellows-story '{"nodes": 64, "tiles": 1728, "state_bytes": 4294967296, "link_mbit": 72, "plan_s": 0.05,
  "superstep_s": 5.2, "acts": [{"release": 50, "whole_hosts": true, "slow": 1, "slow_link": 0.55}]}'
```

| Scene | Before | Without 1 | Without 2 | All three |
|---|--:|--:|--:|--:|
| Equal links | 76.6 | | | 76.6 |
| Equal links, and skewed costs | 81.0 | | | 77.7 |
| Equal links, 64 to 28 | 38.8 | | | 39.7 |
| Equal links, and a crash after 20 s | 88.1 | | | 89.2 |
| One link at 55% | 119.1 | 102.0 | 108.4 | 79.7 |
| One at 30% | 118.1, with a rollback | | | 87.8 |
| Three at 60% | 119.1 | | | 82.4 |
| One at 60%, and a crash after 20 s | 119.1 | 88.8 | 119.1 | 89.6 |
| One at 60%, and a crash after 45 s | 119.0 | 89.7 | 119.1 | 86.8 |
| All survivors behind one 2:1 uplink | 119.1 | | | 119.0 |

The table is from before receivers reported their next tiles. With that, one link at 55% takes 78.3 s, one at 30% 79.9, three at 60% 83.3, and skewed costs 79.3.
119 s is the deadline, at which the disk takes the place of second copies. Without the third, the two crashes beside a slow link took 106 and 110 s. It costs equal links a second, for the copies that are cancelled in mid-flight when the job goes on.
In 28 to 8 with supersteps of 0.9 s, one link at 40% took 113 s, and takes 64 (`tests/scripted/slow_survivor_test.cpp`).

## What failed, and wrong guesses

**The first design compared rates,** and was never merged. It looked every second once the middle survivor had a quarter of its seeds, and amended owners and keepers alike. 
It reached 77 s in the 55% scene, so to act early is worth 3 s at most. But it gained nothing beside a crash, with short supersteps, or if a node slowed after its last seed.
And for the first 10 s all survivors wait for the leavers, so a slow link hardly shows, while equal links differ by a quarter for seconds on end. No threshold was right for both. Three quiet runs had made us think that one was.

- **We first helped only the keepers of a cut that was kept.** But a tile that does not move has one copy until its keeper has fetched it, so the cut was not kept until the slow node had those. That took 96 s in place of 62.
- **We guessed which seeds a node had yet to ask for,** to spare its report a field. Two or three guesses in fifty were wrong. But an owner computes on once a tile is seeded, so the taker can check that tile only a superstep later, and one is enough to hold the commit. With the report the switch comes at 49 s and not 74, and the mean release at 69 s and not 75.
- **To relieve a slow processor in the same way failed.** Its link keeps up, so it has asked for all but two seeds by then. To take tiles that it already had put the commit off by a superstep, and the release from 76 s to 81.
- **A deep drain's cut was closed too soon.** Another change closes a kept cut that has two copies while some are moving. With slow keepers the leavers' copies counted for that, and all keepers stopped fetching. One scene went from 61 s to 119.
- **We had thought it a fault to move tiles among equal links,** and wrote a test against it. But shares are not equal in bytes, and the node with the most is behind like any other. The skewed scene gains 3 s by it. The test was dropped before it was merged.
- **To plan the drain again** would have needed no new mechanism. But a new plan deals all keepers afresh and withdraws [the early cut](the-early-cut.md), and its receivers count as unheard for a moment, in which a boundary can pass.

The simulator ran 5,100 seeds of `--deep-drains --slow-links`, in which about 400 drains were redealt. Six failed, and all six fail with the three parts switched off as well. In four of them [a node with a slow link was put out](bugs/a-slow-link-is-taken-for-a-failing-one.md).

## A slow processor, and the commit

On 256 machines three survivors needed 28 to 29 s for a superstep, and the middle one 20. Each superstep was held for 27.5 s, so their debts of 1.5 to 3 s were never paid, and the commit came a whole superstep late.
The hold is the kernels' time, less 2.5%, and 1.7 s. We guessed that what a node spends between its kernels took the rest. So the coordinator watched how far a survivor's end receded during a long superstep, and counted up to 8% as part of its usual time (0f1e9453).
**That failed, and was taken out.** In the next run on 256 machines two survivors again missed the boundary, and were still 2.3 s behind at the next. Their kernels themselves slowed, from 84 ms to between 115 and 160, as the hypervisor took their cores.
What is left to try is to let such a debt cross the switch, or to take tiles that it has yet to compute from such a node as soon as it shows. The first is a stall by our own measure. The second must come before the leavers compute on.

In the first run the old save was also taken to be endangered at 91 s, though all seeds had come at 46 s. That fetched 7 s of needless copies beside the release. A drain that has its seeds and its own cut no longer raises that alarm.

## What is left

- **With several slow links, or a very slow one, the commit comes a superstep later,** at 74 s and not 49. That costs node-seconds, but the second copies take as long anyway.
- **A survivor whose processor is slow** keeps its share if its link keeps up. With kernels 1.4 times as long, the drain's supersteps stall by 7.8 s, until balancing relieves it.
- **In a recovery a slow node gets an even share,** and the job waits until it has fetched that.
- **A crash after the drain's cut is kept leaves a repair in which nobody is helped.** An independent tester of the resizes saw leavers go at their deadline, with the save on disk, in 5 runs of 5 with one link at 35%. Equal links took 57 s.
  That tester ran 31 deep drains of real processes, 29 of them redealt and 22 with a kill, and 10 streams with a kill. No save was lost, and all 39 digests were right.
- **If half or more are slow,** nobody is behind.
