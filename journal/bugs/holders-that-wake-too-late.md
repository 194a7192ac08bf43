# Two silent holders that wake after the wait are not used

**How it shows.** Read from the code by an independent tester of the saves. Both holders of a tile are paused for longer than [the job waits](a-majority-gave-up-the-save.md). It goes back to its checkpoint. They wake while it is still behind their save, and join as newcomers with nothing.

**Cause.** Silence cannot be told from death, so the wait is bounded. Once the job has gone on from the checkpoint, its order no longer lists that save, and every node drops its part.

**Still open.** The late holders have only their own tiles, so they are of use only if all the others have kept theirs. That is a third cut in memory, on nodes that were sized for two and have just taken over more tiles, for as long as the replay lasts.
Or the others write their part of the save to disk before they go back, and a late holder completes it, as [nodes that end unasked](nodes-ended-with-the-save-unwritten.md) do. That puts a checkpoint's time in front of every such recovery, most of which follow real deaths.
The job would then have to jump ahead of its own history, past supersteps whose snapshots and files the replay is making again. Neither was built. It takes two faults at once.

**Test.** `LateHolders.AreUsedWhileTheJobIsStillBehindTheirSave`, in `tests/scripted/single_faults_test.cpp`, is expected to fail.
