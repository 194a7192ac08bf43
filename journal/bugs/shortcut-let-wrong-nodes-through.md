# A drain that was short of time let wrong nodes through

**How it showed.** In simulated shrinks with supersteps of 10 to 70 s, a leaver computed every tile wrongly. In 87 of 300 it left with no difference seen.
A newcomer that was right on its first few tiles, as it might be where all values are zero, was given tiles in 60 of 600. If it left or died before an audit, the job finished with a wrong digest.

**Cause.** [The shortcut](slow-drain-ends-in-a-rollback.md) could stop all shadows before any had been compared with its owner. And one match was enough for a newcomer.

**Fix.** Each future owner first computes one tile of each of its leavers. The drain waits for those comparisons, even for another superstep, as long as an eighth of the notice and 2 s are left.
A newcomer must have matched on all its tiles. Otherwise the drain is planned without it, if the tiles fit, and it joins afterwards in the usual way.
No wrong newcomer then got a tile. 13 wrong leavers still went unseen, [so they now check themselves](a-wrong-node-went-without-an-audit.md).

**Test.** `Dispute.AWrongLeaverIsCaughtThoughItsDrainTakesTheShortcut` and `Ladder.ANewcomerThatIsRightOnSomeTilesGetsNoneByTheShortcut`, in `tests/scripted`.

**Cost.** Such drains end later, and 6 of 300 ended in a rollback, where 3 did. A newcomer that is needed is checked only as far as time allows.
