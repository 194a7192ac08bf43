# Beside many faults, a job can wait too long or go back for nothing

**How it showed.** In the simulator's harshest mixes, about one run in a thousand comes to no end in the time allowed, or has a rollback or an eviction that no fault explains. The answers are right, and no save is lost.

**Cause.** Only some were traced. In those, kernels hung on every working node, or on every node that could judge the last audit, and the job waited with a warning. In others a new node gave up because its mount failed.
In others again, no more nodes could be retired for ten minutes, and the job, though computing, had not made up for that time when the run ended.

At 15933ebc, one of the 10,000 ordinary seeds, 6135, showed such an eviction. It tells another story now, with nothing mended. A kernel began while its node was slowed, and the simulator kept that price after the node had recovered. The node was by then the only working one, and a leaver, and was retired once the call had held up a recovery for 33 s.

In seed 92000178 one node is left to stay, while the disk is full for minutes. The leaver has the only other copies, and stays past its deadline. Once the disk has room, it writes its part of the checkpoint within 4 s. The other node has seven snapshots to write too, and the checkpoint has not ended 20 s later.
To try a failed checkpoint again sooner did not help. To put it before the snapshots was not tried: a snapshot that is unwritten holds up the drain's save, which is the leavers' quicker way out on a slow disk.

In storms with frames on two nodes, about one seed in 4,000 fails:

- In 5072, both scratch disks had damaged copies. An era that was only to write the save gave a node a tile whose copy then proved damaged, and no checkpoint was tried again. That seed tells another story now.
- In 12958, a leaver was out of the job when the only other node crashed. It stayed past its deadline with the last copies.
- In 1542, a blackout, a wiped ledger and a power cut left a newcomer waiting for holders that were gone.

More of them end as `failed`, because the last node's scratch disk damaged a frame and the job had no other node to try. The message says so.

**Still open.** A call that hangs everywhere cannot be told from a long one, so the job is slow to give it up. The rest have not been examined. `bellows suspend` writes the save in such a wait.

**Test.** The seeds in `tests/sim/known-failures.txt`.
