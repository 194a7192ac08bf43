# A node with a full scratch disk was never named, if few saves spilled

**How it showed.** Nine saves failed on one node in 150 s, each for want of room on its scratch disk. It was never retired, and `test_random_sickness` failed now and then.

**Cause.** Four saves that succeed made up for one that failed. Most saves fitted in memory, and so said nothing of the disk.

**Fix.** A failure for want of room is remembered for ten minutes, however many saves succeed. Three of them name the node.

**Test.** `Streaks.AFullDiskIsFoundThoughFewSavesSpill`.
