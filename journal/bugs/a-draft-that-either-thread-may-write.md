# A draft that either the loop or its helper may write can be doubled or lost

**Still open.** An independent tester of the files found it: ten crashes lost 3 lines of 60, and doubled up to 3. The fix of [helpers' drafts](a-helpers-draft-was-cut-or-doubled.md) has caused it.

**How it shows.** The loop gives the writing of an append to a pool of threads in which its own thread takes part, as in TBB. The iteration is replayed, after a crash, a handover or a resume, and this time the other thread takes the work. The log then has those bytes twice, or lacks them.
OpenMP cannot do that, since its teams have one thread here. Nor can a pool in which the loop only waits, or a thread that it joins before the next superstep, as the tester's did: that much is mended.
The same can happen if timing decides at which superstep the loop joins its helper.

**Cause.** The loop's own draft is handed in at the next superstep, and a helper's once that is joined, or when the iteration ends. A pool's threads are never joined. That is the same in every run only if the same thread writes it.

**Tried.** Only on paper: [the options](../watched-drafts.md#when-a-helpers-draft-is-handed-in). A list of waiting drafts in the trail would mend handovers and resumes, but not rollbacks. And the witness, which never finds a draft written, would replay the iteration at each superstep.
The whole cure is for the history to drop a repeated record by its draft's number. The fix stays, since the bug that it mends needs only a helper that works beside the supersteps.

**Test.** `tests/known/test_drafts_of_a_pool.py` is expected to fail.
