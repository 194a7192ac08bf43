# To make room, the job deleted its only good checkpoint

**How it showed.** A job had two checkpoints, and the newer had a flipped bit or could not be read. When the disk filled up, the job deleted the
older, and could then resume only from step 0. And after one moment of a full disk it kept just one checkpoint during every later write, though there was room for twenty.

**Cause.** The checkpoint that was to stay was judged by the names of its files. The shortage was remembered for as long as the coordinator lived.

**Fix.** Every checkpoint is first tried with both older ones in place. Only if it finds no room is the older deleted, and only after the newer has just been
read in full against its checksums. If it does not read back, both stay, and a warning names the file.

**Test.** `Stops.NoRoomIsMadeOnTheStrengthOfACheckpointThatDoesNotReadBack` and `Stops.AMomentWithoutRoomDoesNotCostLaterCheckpointsTheirSpare`.
The simulator no longer excuses the loss of the older checkpoint when a part of the newer is damaged.

**Cost.** With room for only two, each checkpoint is begun twice, and between the tries one node reads a whole checkpoint. For terabytes that takes hours, so give a large job room for three.
