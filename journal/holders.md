# Holders: one list in place of reserves and absentees

**The problem.** Two mechanisms let a copy count after its node had been put out. An absentee was silent, and might join again. A reserve was sick or leaving, and was told to stay.
Each had its own field in the record, its own time limit and its own test, and the rule of the last copy had to ask both. Their logic lay in the recovery, the detector and the desk.

| Option | For | Against |
|---|---|---|
| A third role for members, beside working and spare | The tree would carry their inventories, and they could serve a repair | Every loop over the members would have to leave them out. A sick node may reach neither the tree nor the ledger. Silent nodes would still need a list of their own |
| One list outside the membership | One limit, and one way to call them back | Their copies help only a recovery that lacks a tile, and not the repair |

**The choice** is the second. The first was weighed by reading, and was not built. A departure has one time limit, and says whether its node stays. `coordinator/failure/holders` has all the logic, and `recovery.cpp` went from 678 lines to 497.

**It gains nothing that a user sees,** and it loses one thing. A node that was set aside used to be waited for even after the repair had ended. Its copies could matter then only after two more losses.

## What was left

**Eras with no superstep** stay, for a job that must write its save and cannot compute. [A restore can now fetch](a-crash-in-a-reclaim.md), which could replace them where the save does not fit. But a stop needs a layout to give each tile one writer, and that is all that such an era is.

**A rollback still prefers a whole save to a checkpoint that is a little further on.** To take the newer would have a recovery in mid-reclaim read the whole state from shared disk, and the documents promise that one loss is made good from memory.
