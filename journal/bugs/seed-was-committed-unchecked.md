# A newcomer that had just been caught was given the same tiles unchecked

**How it showed.** A job stood still for a deadline. The newcomer's shadow differed, and the drain was aborted. The next drain gave it the same tiles,
which had nothing to replay, and committed. The job finished with a wrong digest.

**Cause.** While the job stood still, a shadow that had caught up counted as ready, though it had never been compared. And a drain that fitted nowhere else took any node, even one in dispute.

**Fix.** No resize commits until each shadow has matched its owner. A job that stands still lets one superstep through for that, unless [that would make a leaver late](slow-drain-ends-in-a-rollback.md). A node in dispute gets no tiles:
if they fit nowhere else, the job suspends.

**Test.** `Controller.AJobThatStandsStillTakesOneStepToCheckItsSeeds`. `Dispute.ASeedWithNothingToReplayIsCheckedAllTheSame` fails without the extra superstep,
and `Dispute.NoSeedIsCommittedUnchecked` shows that a difference during a standstill stops the commit.

**Cost.** A drain for which the job stands still takes one superstep more. The job stops that much sooner, to make up for it.
