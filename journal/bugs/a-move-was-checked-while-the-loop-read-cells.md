# A move was checked while the loop only read cells

**How it showed.** A loop read many cells with `loop.read` after each kernel. A node that computed wrongly was given tiles. Another turned wrong and was released, and the job finished with a wrong digest. Found by a test.

**Cause.** Each reading is a superstep that runs none of the program's code. A move is checked by computing a superstep twice, and a reading counted as one.

**Fix.** Only a match in one of the program's kernels counts. A grow and balancing wait for one. A drain onto working nodes does not: its leavers compute their last sample again, and leave it to be judged.
A drain onto newcomers waits for a kernel, for an eighth of the notice, and then does without them.

**Cost.** In such a program a newcomer gets its tiles only after the next kernel, and a leaver may take one tile's kernel longer.
A leaver that must wait for a newcomer, because the tiles or their second copies fit nowhere else, can use up most of its notice.
If time runs short and a newcomer cannot be spared, it gets the tiles unchecked. Audits then look at it as at any other node.

**Test.** `Probes.*`, and `test_moves_among_readings.py` on real processes.
