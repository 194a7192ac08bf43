# A node was put out just as the other holder of its tiles died

**How it showed.** In the simulator, once in 2,000 runs with many faults, a firewall refused one of two nodes. The other decided to put it out, and lost power 15 ms before the ledger took that. The save was lost.

**Cause.** The last copy is judged when the decision is made. A write that is on its way cannot be called back, and the node drops its copies when it reads that it is out.

**Still open.** It takes two faults, and the job goes back to its last checkpoint. A node that is put out could keep its copies until the job has saved again. That has not been tried.

**Test.** None at present: the seed that showed it has told another story since the protocol's timing changed.
