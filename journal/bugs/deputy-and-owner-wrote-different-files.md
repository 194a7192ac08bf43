# A snapshot was given up because a deputy and its owner both wrote a part

**How it showed.** Two nodes' writes stalled, and other nodes wrote their parts for them. When the stalled writes returned, the snapshot was given up as damaged, though nothing was.

**Cause.** A deputy put the tiles in the order of their arrival. The owner's file then replaced the deputy's, under readers that had already read where each tile lies.

**Fix.** A part always has its tiles in the order of their numbers, so both files are the same.

**Test.** `Checkpoints.ADeputyWritesTheOwnersFileInWhateverOrderItGotTheTiles`.
