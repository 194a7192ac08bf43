# A member of the ledger could not start on the disk that it had before it was replaced

**How it showed.** Found by the promise check (`trio` 1502024). A member of three had lost its disk and been replaced. It was then started on an old copy of its data, and `bellows ledger` said "etcd did not start: exit code 0". The other two served on.

**Cause.** The others had removed the member that this data belonged to, and such an etcd exits with 0. Only an exit with an error counted against the data, so the four tries could run out with the same data.

**Fix.** For a member that has others, every exit counts, so the third try is made with no data.

**Test.** `test_a_member_comes_back_with_the_disk_that_it_had_before_it_was_replaced`, in `tests/faults/test_ledger.py`.
