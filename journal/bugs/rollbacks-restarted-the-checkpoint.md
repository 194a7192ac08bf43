# Every rollback restarted the checkpoint, so none ever ended

**How it showed.** The store needed 12 s for a checkpoint, and a node died every 9 s. Each loss was mended from memory at once, but no checkpoint
was ever finished. At full size, 6 TB take an hour, and 256 preemptible nodes lose one in less.

**Cause.** A recovery threw away the checkpoint under way, with all that the healthy nodes had written. And only the lost node had held its part.

**Fix.** A checkpoint now goes on through a rollback to a save that is no older than itself, also when the coordinator is the one that died. Once a checkpoint has had to
begin again, the next has a *standby* for each part: a second node, which holds the tiles, and writes them if the first is lost. It then gets a standby in turn.
The same goes for the last checkpoint of a job that finishes, is suspended or is stopped for a fault. After one loss it rides on a save with two copies, so that the job comes back to that very superstep.
Losses at such a time are no longer held against a kernel. A checkpoint still begins again if both holders of a part die before a third has the tiles, as no node then has them.
If each new writer of one part was lost in turn, that part began again for ever. So once a part has lost a writer, its standby writes too. One of the two must live for as long as a part takes.

**Test.** `Checkpoints.TheyEndWhateverNodesAreLost`, `LastCheckpoint` in the same file, and the simulator's `--slow-store`.

**Cost.** A checkpoint with standbys sends the state over the links once more, and each node holds up to two more parts in memory or scratch until they are written.
A part that has lost a writer is written twice. Its orders carry a copy of the layout. `Writing` and `Order` have new fields.
