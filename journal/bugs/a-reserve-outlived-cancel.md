# A reserve outlived `cancel`

**How it showed.** A test that tried to break an earlier fix killed the other nodes while a sick one stayed as a [reserve](a-sick-node-or-a-leaver-went-as-its-partner-died.md), and cancelled the job. The command returned, but that node stayed for three minutes.

**Cause.** With no coordinator, `cancel` ends the job in its folder alone. A reserve listened only to its peers and to the ledger.

**Fix.** It also looks for the job's final status, every 2 s.

**Test.** `Reserves.ItGoesIfTheJobIsEndedWithoutACoordinator`.
