# Both copies stay on one rack or host while the other's nodes are on probation

**Still open.** Found by [the check of the promises](../promise-check.md#members-files-and-the-hardest-resizes), on real processes. No save was lost in those rounds.

**How it shows.** A job has two racks, and one is cut off for 5 s. Its four nodes join again, and stay spares for 24 s, since they were lost of late. The 28 saves of that time have both copies on the other rack, and `status` does not say `exposed`.
So the loss of that rack would go back to a checkpoint, as if the spares had not come back. A probation can last ten minutes. One save of a job on several hosts showed the same.

**Cause.** Not traced. By the layouts, a spare keeps no copies, and the job counts as `exposed` only once one of them is `joining`.

**Test.** `test_copies_use_a_rack_that_is_on_probation` in `tests/known/test_rounds.py`, which is expected to fail.
