# A series of snapshots on another disk stopped the job

An independent tester of the operator's tools found it.

**How it showed.** `JOB/snapshots/traces` was a link to another file system. None of its snapshots was written, saves stopped, and the job suspended itself.

**Cause.** The draft lay in `JOB/snapshots`, and could not be renamed into the series. Nor could `amend` have moved a file out of it.

**Fix.** If a series is a link or a mount, the draft lies in it. What `amend` cannot move out stays on that disk, in the series' own `before-amendment.N`. To copy would have had one node write all of a file that many have shared.

**Cost.** Up to two more listings for each snapshot.

**Test.** `test_a_series_may_be_linked_to_another_disk`, in `tests/e2e/test_snapshots.py`.
