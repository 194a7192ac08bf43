# A damaged export was loaded through a virtual dataset

**How it showed.** Found by an independent tester of the operator's tools. Named directly, the same file was refused.

**Cause.** Only the dataset that was named had its checksum checked.

**Fix.** So has each of its sources now.

**Test.** `test_an_export_that_has_been_damaged_is_refused`. It was seen to fail without the fix.
