# A repair can put both copies in one rack, and the warning comes late

**Still open.** Found by an independent tester of the promises, on real processes.

**How it shows.** In racks of eight and two, one of the two crashes. The other cannot keep the eight, so the repair puts both copies of many tiles in one rack. The warning that says so comes only with the next save, which can be minutes later.

**Cause.** `Lateness::review_racks` passes over a repair, whose layout often lasts only until the job is balanced again.

**Not tried.** To warn of every repair's layout. It would also warn of those that are about to be mended.

**Test.** `LateNews.ARepairThatGivesUpRacksSaysSo`, which is expected to fail.
