# A repair put both copies in one rack, and the warning came late

Found by an independent tester of the promises, on real processes.

**How it shows.** In racks of eight and two, one of the two crashes. The other cannot keep the eight, so the repair puts both copies of many tiles in one rack. The warning that says so comes only with the next save, which can be minutes later.

**Cause.** `Lateness::review_racks` passes over a repair, whose layout often lasts only until the job is balanced again.

**Fix.** A repair's layout is judged like any other, once the repair has ended. It may be mended soon after, but the warning is true when it is given.

**Test.** `NearCopies.ARepairThatGivesUpRacksSaysSo`.
