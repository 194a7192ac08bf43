# A kernel that only compared undeclared corners passed every check

**How it showed.** A cellular automaton counted the neighbours of a given kind, and its phase lacked `.corners`. Check mode and a job both printed a wrong total, and succeeded.

**Cause.** The checks put zeros, and then outlandish values, where a kernel must not look. Neither equals any kind, so the results agreed.

**Fix.** Two more poisons are made of the tile's own cells: the nearest one, which passes a test for a like value, and cells from elsewhere, which pass a test for a label.
Check mode and spot checks share one list of five. A kernel that is too long for all five gets them in turn. A test for a value that the tile nowhere holds still passes; only bounds checks see every read.

**Test.** `CheckMode.CatchesACornerThatIsOnlyCompared`, and `SpotChecks.CatchAReadThatOnlyATestForALabel...`.

**Cost.** Spot checks keep to their share of the time, so each tile's turn comes round more slowly.
