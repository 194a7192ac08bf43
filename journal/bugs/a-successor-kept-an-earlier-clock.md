# A successor kept an earlier coordinator's clock

Found by the simulator, in seed 1238, once a new warning had shifted its story.

**How it showed.** At a handover, job time leapt by 190 s. Two leavers that had been asked for 3 s before were at once past their deadlines, and went with both copies of the save, on the strength of a checkpoint.

**Cause.** A node takes the least late sample of job time, and lets it fall only by the drift between clocks. A restarted node had become the coordinator without having heard any job time, and its own clock was 190 s behind. The others never came down to it.

**Fix.** The first order of a new term sets job time back, if it is behind by more than a failure timeout. If that order was only late, the next one mends it.

**Test.** Seed 1238.
