# A ledger whose scratch folder was cleared never returned

**How it showed.** Found by an independent tester of the operator's tools. Once its etcd had died too, the job could not finish, resize or recover.

**Cause.** Each restart went by the deleted folder.

**Fix.** A restart makes a new one.

**Test.** `test_a_ledger_returns_though_its_scratch_folder_was_cleared`. It was seen to fail without the fix.
