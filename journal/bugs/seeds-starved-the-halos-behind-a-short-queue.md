# Behind a short queue, a grow's seeds starved the halos

**How it showed.** Found by the check of the promises. Two nodes on links of 600 Mbit/s were granted nine more, with no fault. A superstep of 0.06 s took 2.2 to 4.7 s, about until all seeds had crossed.

**Cause.** Transfers slow down when they see a link's queue delay them. A queue of under a millisecond, as many switches have, drops packets instead. The halos lost theirs, and nothing measured that.

**Fix.** The superstep itself is measured. If it lasts longer than planned, whatever the cause, working nodes send few of a grow's seeds at once. At a quarter of the stall budget they start no more until it has ended. A drain is not held back so, since its deadline comes first.

A test found that this first made a grow six times as slow if the program worked for seconds between supersteps. So none now counts as overdue that is no longer than those before the grow.

**Test.** `Transfers.AGrowLeavesTheHalosTheirLinksThoughItCausesNoDelay`, `AGrowGoesOnWhileTheProgramWorksBetweenSupersteps`, and on real links `test_a_grow_starves_no_halos_behind_a_short_queue` in `tests/known`.

**Cost.** On a busy machine, in three runs each, that grow took 15 to 17 s, where it took 11 to 13. Its longest stall was 1.4 to 1.9 s, where it was 5.1 to 9.3.
