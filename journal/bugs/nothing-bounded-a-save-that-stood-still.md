# Nothing bounded a save that had stopped getting on

**How it showed.** Found by a reader of the code, who was looking for the cause of [a save that never ended](a-thousand-nodes-stall-and-miss-a-save.md). It has been shown only in the simulator, by hiding the nodes' inventories from the coordinator. The job then computed on, and never saved again.

**Cause.** Only members limited a goal, each for its own pulls, and not during a resize. The coordinator waited for ever, and an open goal blocks the next.

**Fix.** The coordinator fails a goal for which no bytes have been sent, and whose tally and catalog have not changed, for three failure timeouts and 90 s. The 90 s fall away if every node says that it has its copies. It looks once in that time, so it may take twice as long. The warning names a node and a tile if the catalog knows them, and a new save is ordered.

**Cost.** A save that sends nothing for so long, and would have ended, is begun again. The patience doubles each time.

**Test.** `Standstill.*`. With the limit taken out, `ARepairThatTheCatalogNeverHearsOfDoesNotEndAllSaves` fails. None covers a pull that hangs during a resize.
