# After two losses, a newcomer with the last copy of a tile was released

Found by the simulator, in one of 20,000 fresh seeds. It has not been run on real processes.

**How it shows.** A newcomer received a drain's tiles, and fetched copies of the save for the layout to come. While the ledger was away it was asked back, and two other nodes lost power, which had both usual copies of a tile.
The next coordinator released the newcomer before it had taken stock, and the job gave the save up. Two losses may cost a save, but this one was still whole on living nodes.

**Cause.** `Releaser::may_go` held a leaver that does no work only if it had worked before, or was awaited, or received in a drain. The recovery had aborted that drain.

**Fix.** When a drain is aborted, the record marks its newcomers (`Member.was_in_drain`). `may_have_copies` counts them with those that have worked before: such a leaver stays through a recovery while its deadline allows, and is enlisted if the save is not whole without it.

**Cost.** One field in the record. Such a leaver may go later, though still by its deadline. If that comes before stock is taken, it goes with its copies, as a former worker does.

**Rejected.** To hold and enlist every leaver. The deadline of a working leaver ends the wait for silent holders, so an empty newcomer could have cost a save.

**Test.** Seed 1300001121, in `tests/sim/regressions-other-mixes.txt`. Its story is the same up to the release; now the newcomer is enlisted, and step 5 is restored from memory.
There is no scripted test. A newcomer gets copies of the kept save only if moving that is cheaper than a new cut, and the scripts that were tried did not come to such a layout.
