# A sick node or a leaver went just as its partner died

**How it showed.** In the simulator's harshest mix, twice in about 70,000 runs, on a full disk. A node was retired or released, and the other holder of its tiles died at about the same time. The save was lost.

**Cause.** In one, the decision was made while the partner lived, and a failing ledger took it two seconds later. [A node that is put out comes back with its copies](an-eviction-landed-as-the-other-holder-died.md), but one that was retired exited.
In the other a node had come back with its copies, before the job had made new ones. It was asked for, and since it owned no tile it was released at once.

**Fix.** No node takes its copies away until the job has made up for them. One that is put out alive, and could not join again by itself, stays as a *reserve*: it is no member and does nothing but hold its copies.
A recovery that lacks a tile takes it back, and has it write the save. A node that has come back with its copies is not released before the repair has ended either.
Both go when the save has two copies again or is on disk, and 15 s before a deadline at the latest. A coordinator that is sick still stops as soon as it has heard the other holders: no ledger comes between that and its exit.

**Test.** `Reserves.*`, in `tests/scripted/reserves_test.cpp`, and seeds 12011505 and 12203889 of the regressions.

**Cost.** A sick node exits later by the time that the repair takes, and by three minutes if that never ends. The history can show a node that was `lost` as `joined` again, for as long as it takes to write the save. `Departure` and `Dismissal` have new fields.
