# A job was set back just as its disk got room

**How it showed.** In the simulator, the disk was full for two to four minutes, and snapshots failed all that time. Some seconds after it had room again, the job went back to its last save, with no node lost.

**Cause.** A job stops once its snapshots have failed for two minutes, and it judged that wrongly in two ways. A part counts as failed until a try has succeeded, so the job went by an old failure while a good try was under way.
And the two minutes ran on until a snapshot was published, so after the disk had taken the parts, any one node's mishap stopped the job at once.

**Fix.** When its patience is over, the job stops only as a further try fails, for want of room if that was the trouble, or if that try has no outcome in a minute. The two minutes begin anew whenever the oldest snapshot gets further than it has ever been.

**Test.** `Snapshots.AJobDoesNotStopWhileATryThatWillSucceedIsUnderWay`, `NorForAMishapOnceTheDiskHasTakenWhatItLongRefused`, `NorForOneSickMountOnceAFullDiskHasRoom` and `ButItStopsIfTheTriesGoOnFailing`.

**Cost.** A job whose disk stays bad keeps its nodes about two seconds longer, and a minute at most. A node's report of a snapshot's part has a new field, the count of failed tries.
