# A leaver that was cut off left while the job was waiting for its copies

**How it showed.** Found in the simulator, with short notices and random faults. A leaver was cut off, and the job recovered without it. The other holder of its tiles died in the repair, and the job waited for the leaver.
That exited at its deadline, saying that the job had its tiles elsewhere, and the save was lost.

**Cause.** It had read in the history that the job had recovered, and took that for final.

**Fix.** Until the next save, a further loss takes that back, for as long as the job has neither restored nor computed again.

**Cost.** Such a leaver is late by the rest of the job's wait. One whose deadline comes before the second loss is known still goes.

**Test.** `Exits.ALeaverThatIsCutOffStaysIfTheJobHasStoppedAgain`.
