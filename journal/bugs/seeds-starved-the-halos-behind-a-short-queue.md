# Behind a short queue, a grow's seeds starved the halos

**How it showed.** Found by the check of the promises. Two nodes on links of 600 Mbit/s were granted nine more, with no fault. A superstep of 0.06 s took 2.2 to 4.7 s, about until all seeds had crossed.

**Cause.** Transfers slow down when they see a link's queue delay them. A queue of under a millisecond, as many switches have, drops packets instead. The halos lost theirs, and nothing measured that.

**Fix.** The superstep itself is measured. If it lasts longer than planned, whatever the cause, working nodes send few of a grow's seeds at once. At 35% of the stall budget they start no more until it has ended. A drain is not held back so, since its deadline comes first.

**Test.** `Transfers.AGrowLeavesTheHalosTheirLinksThoughItCausesNoDelay`.

**Cost.** On a busy machine that grow took 9 to 11 s, where it took 6. Its longest superstep was 1.5 to 1.6 s in three runs, where it was 2.0 to 3.4 s in six.
