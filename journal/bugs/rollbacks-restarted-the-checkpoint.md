# Every rollback restarted the checkpoint, so none ever ended

**How it showed.** The store needed 12 s for a checkpoint, and a node died every 9 s. Each loss was mended from memory at once, but no checkpoint
was ever finished. At full size, 6 TB take an hour, and 256 preemptible nodes lose one in less.

**Cause.** A recovery threw away the checkpoint under way, with all that the healthy nodes had written. And only the lost node had held its part.

**Fix.** A checkpoint now goes on through a rollback to a save that is no older than itself, also when the coordinator is the one that died. Once a checkpoint has had to
begin again, the next has a *standby* for each part: a second node, which holds the tiles, and writes them if the first is lost. It then gets a standby in turn.

**Test.** `Checkpoints.TheyEndWhateverNodesAreLost`, and the simulator's `--slow-store`.

**Cost.** A checkpoint with standbys sends the state over the links once more, and each node holds up to two more parts in memory or scratch until they are written.
Its orders carry a copy of the layout. `Writing` and `Order` have new fields.

**Still open.** It begins again if a part's two holders die before a third has the tiles. The last checkpoint of a job that is finishing or stopping still begins again after each loss.
There was no time to carry that one over too. `OpenBugs.TheLastCheckpointEndsWhateverNodesAreLost` is expected to fail.
