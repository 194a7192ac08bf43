# A sick node or a leaver went just as its partner died

**How it showed.** In the simulator's harshest mix, twice in about 70,000 runs, on a full disk. A node was retired or released, and the other holder of its tiles died at about the same time. The save was lost.

**Cause.** In one, the decision was made while the partner lived, and a failing ledger took it two seconds later. [A node that is put out comes back with its copies](an-eviction-landed-as-the-other-holder-died.md), but one that is retired or released exits. The other run was not traced.

**Still open.** It takes two faults, and the job goes back to its last checkpoint. A retired node could stay, holding only its copies, until the job has saved again. That has not been tried.

**Test.** The `last copy` lines of `tests/sim/known-failures.txt`.
