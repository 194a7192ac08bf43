# A draft that either the loop or its helper may write was doubled or lost

**Found by** an independent tester of the files: ten crashes lost 3 lines of 60, and doubled up to 3. The first fix of [helpers' drafts](a-helpers-draft-was-cut-or-doubled.md) had caused it.

**How it showed.** The loop gave the writing of an append to a pool of threads in which its own thread takes part, as in TBB. The iteration was replayed, after a crash, a handover or a resume, and this time the other thread took the work. The log then had those bytes twice, or lacked them.
The same could happen if timing decided at which superstep the loop joined its helper.

**Cause.** The loop's own draft was handed in at the next superstep, and a helper's only once that was joined, or when the iteration ended. The history dropped a repeat's records by their superstep, which was the same in every run only if the same thread wrote.

**Fix.** Every draft is handed in at the first superstep at which it is closed, and [the history knows which it waits for](../drafts-count-once.md). That page has the costs.

**Test.** `DraftsOnce` in `protocol_test`, and `tests/e2e/test_drafts_of_a_pool.py`.
