# `select` failed on a draft

**How it showed.** Found by reading. `FD_SET` on a draft's descriptor wrote beyond its set, and Python's `select.select` raised an error. Both had worked in format 5.

**Cause.** [Drafts and scratch are moved into a range of descriptors](../watched-drafts.md), so that a filter sees each call on them. It began at 8,192, and `select` ends at 1,023.

**Fix.** The first 15 that are open at once get numbers just below 1,024. The runtime's own sockets must never get those, since a thread that blocks signals would die of the trap. So placeholders hold them from the start, and come back in the very call that closes a draft.

| Option | Verdict |
|---|---|
| A stand-in for `select` | `FD_SET` comes before it |
| Begin the whole range lower | A node with hundreds of peers has sockets there |
| A filter for each low descriptor | It would hold on one thread only, and for good |

**Cost.** 16 descriptors in each process. Further drafts, those that a child opens, and all under a limit of fewer than 1,024 files still get high numbers, as in any process that has many files open.

**Test.** `test_every_draft_of_a_job_suits_select`, and the ways `select` and `crowd` of `test_a_write_that_fails_in_silence_is_seen`.
