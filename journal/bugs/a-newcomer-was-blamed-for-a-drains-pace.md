# A healthy newcomer was sent away after a drain

**How it showed.** In the simulator, with nodes coming and going, a grow was aborted because a node "cannot keep up with its share". Nothing was wrong with it, and it waited 28 to 30 s for work.

**Cause.** Its share had been planned for the supersteps of 7 s that a drain was about to bring. Just after that drain's switch it was judged against the old ones, of 4 s.

**Fix.** Until a new layout has been timed, a newcomer is judged against the superstep that was planned.

**Test.** `Controller.ANewcomerIsNotJudgedByTheSuperstepsBeforeADrain`.
