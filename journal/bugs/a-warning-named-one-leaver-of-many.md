# The warning of a late release named one leaver of many

**How it showed.** Two leavers were both about to be late, and the warning named the first. A leaver with no tiles was not warned of at all, though it too must wait while the ledger is away.

**Cause.** One warning stands for all who are due together, so that 200 leavers do not give 200 lines. It had one name in it.

**Fix.** It names them all, and waits the moment that it takes to hear of signals that were sent together. While the ledger is away, any leaver is warned of.

**Test.** `Ladder.AWarningNamesEveryLeaver`.
