# In an even split, the two halves deposed each other for ever

**How it showed.** Eight nodes were split four and four. Neither half had the whole save, and both reached the ledger. There were 21 coordinators in 240 s, no superstep, and no release.

**Cause.** Half the votes were enough to take the role, since half the job may really have died. But they are not enough to give up a save, so each coordinator began a wait of 120 s, and was deposed after 11.

**Fix.** A coordinator without a majority already wrote its support into the record, and a rival needed more. It now does so in a tie too, from the first roll call, so the record has it before the other half's timeout is up.

**What that missed.** In the promise check, a rack with four nodes of eight was cut off, the coordinator among them. The far half had every tile of the save, and the near half lacked two. The coordinator kept its role, waited 120 s, and went back to a checkpoint.
It now gives up a tie if the other side has the whole save. A rack with more than half of the nodes still keeps the role, and can lose the save so.

**Not taken.** A rival in a tie could knock first, but that adds 5 s to each recovery in which half the job has really died. A casting vote for the coordinator would end the wait sooner, and so give up saves that are kept today.

**Test.** The `Everyday.InAnEvenSplit...` scripts.
