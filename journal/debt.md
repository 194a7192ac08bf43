# One rule for debt

When a tile is copied to a new node, the copy falls behind while it travels, and the new node must catch up. We called that
backlog its debt. Thirteen simulated runs in a million stalled or never finished because of it, and this entry mends each
cause in turn. Despite its title it ended with many rules, not one, and they were later replaced by [a single controller](one-controller.md). What
still holds is the arithmetic near the end: a tile that takes 30 s to cross, in supersteps of 8 s, cannot be moved in under
150 s without stalling the job.

**The problem.** Of a million seeds, 13 failed on a stall or a resize that would not end. With real processes, one grow
on 2 Mbit/s links never committed. Drains, waves and balancing each had their own way to wait for shadows.

Forcing the weather makes such failures five to ten times as common. At `661f7ec`, 15 of 200,000 seeds failed
with faulty newcomers, and 3 of 100,000 calm ones. Reading them gave a few causes.

| What we saw | Cause | Now |
|---|---|---|
| The grow that never ended stepped once a second, for minutes | The pace was a tenth of the debt. Faces needed 0.9 s a superstep, so the debt settled at 9 s | The instalment also grows with time |
| Announced stalls in jobs of a few large tiles | The job ran at full speed while a seed crossed for 20 s. Then it paid 1.2 s a superstep, of the 2 allowed | A debt counts from the pull. The pace may use 1.7 s, and serves working nodes too |
| A wave that replayed for 13 minutes | Six seeds shared their owner's link, and all came late. Only drains seeded again | Any resize does, if that takes half as long as paying |
| A stall of 49 s | A drain that was planned before any census had no pace at all | The pace needs no plan |
| Stalls after a crawl had ended | The pace could not fall within a superstep | It can. A node that is ready asks for what it counted on |
| Stalls after a crawler's commit | Two tiles hid its crawl. The next drain gave it more, and the barrier waited | Below 0.4 of the owners' speed it is set aside, whatever its share |
| A shadow that never ran | A survivor was overfull after a loss, so the planner had it trade tiles | It keeps what it has, and a drain has no trades |
| Four plans in 12 s | Kept shadows are ready at once, which made the others look late | The patience outlasts a plan |
| A seed that was 50 s old | Its first grant waited 30 s behind a save | If nothing has crossed yet, the owner takes it afresh |
| A needless last chance after a crawl | It took the next superstep to be as long as the last, which had the crawler's pace | It goes by the barrier |
| A crawler committed for a deadline that had passed | At the last chance nothing was planned again | It is, if that is quicker than the stall |
| A job that stood still for good | It had stopped for a drain's last seeds. Tiles that came straight back were pulled only at the next superstep | They are pulled once let go, and a stop ends after 120 s |
| A shadow that stayed one superstep behind | It could start only if it fitted into its own node's short superstep | It may use the job's |

`tests/scripted/debt_test.cpp` has ten stories. Each fails without its fix, five of them in only some of their four runs.
The drain with no census, the four plans and the last row have only their seeds.
The first needed a new knob in the simulator, whose faces never queued for long. It shows the same supersteps
of exactly 1 s as the real record. The story of a wave's renewal is tight: with 40 seeds in place of its four, one takes
234 s of the 200 allowed, as two costly renewals share the owner's link.

## A full link

Another real round stalled for 2.7 s. One node had 122 of 125 tiles, and forwarded 73 KB a superstep over 2 Mbit/s, five times
a second. Its seeds stood still, and halos were lost. No pace came, as a wave has one only after its seeds.

The brake now adds 0.1 s whenever forwarded faces lag and the barrier is late too. We rebuilt that grow with real processes on
an 8-core virtual machine, nine times each way. It settled in 4.5 to 18 s, against 6 to 41 s, and the longest superstep
was 0.9 s against 1.7. The 2.7 s did not come again either way. With the tiles spread evenly it made no difference.

## Why two limits

A node that holds the barrier lets go the moment that its shadows are done, so it wastes nothing. But its tally has yet to
climb the tree, so it may hold for only 1.2 s. The coordinator times a pace itself, and can go closer to the promise.

## Wrong guesses

- We took the grow that never ended for a regression, and then for readiness that flickered. The length of its
  supersteps gave the debt away: they were a tenth of it.
- Counting every seed on the wire as debt raised the simulated deep shrink's stall from 0.48 to 1.42 s. A seed that
  crosses one boundary owes nothing, as its owner computes first.
- With 1.7 s, small errors in the undisturbed superstep became stalls of 2.0 to 2.5 s. They came from a plan that was made
  during a crawl, from a kernel that had just begun to crawl, and from 2% of noise on a superstep of 16 s.
- Pacing a wave's deep debt at once let the pace fall the moment that the newcomer was ready, just before its commit.
  Five of 46,000 calm seeds stalled.
- Pacing flat out while a late drain's seeds cross changed nothing: 101 against 104 missed deadlines, in 2,500 seeds with
  links forced to be slow. It was left out.

## What it costs

One run each on the testbed at half size, on an 8-core virtual machine, with the other changes of that day. Every digest was exact.

| | Stall s | Time s |
|---|--:|--:|
| 32 to 64 | 0.02 | 7.0 |
| 32 to 58 in dribs | 0 | 12.1 |
| 64 to 39 | 0.18 | 15.1 |
| 32 to 7 | 0.06 | 73.8 |

## What cannot be had

A tile that takes X seconds to cross misses X / (T + s) supersteps, if each takes T and waits s. A receiver with no spare
time makes up s in each. So the move takes X (T + s) / s, and with X = 30, T = 8 and s = 2 that is 150 s. We tried
the check without its allowance for a full 120 s. Three of 20,000 calm seeds failed, and in each the last seed came after a minute or more.
One of them lost its first seeds to a new plan, so there the job could have done better.

## What still fails

About one seed in 100,000 with faulty newcomers still stalls. Those that we read and left:

- 1478845: a crawl of under 2.5 times the owners' cost looks like a slow machine. It was committed, and then given more.
- 1298354: a crawl that began in mid-move showed as a slowdown of only 1.34, and set the pace.
- 1071934: a last chance with a stall of 2.03 s. The check counts on 2 s a superstep, and on 16 s the pace gives 1.4.
- 1231480: a crawling kernel ran for 64 s, and the debt after it was only partly renewed.
