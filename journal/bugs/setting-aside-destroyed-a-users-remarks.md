# Setting aside destroyed what it said it had moved

**How it showed.** Found by an independent reviewer of the causes of bugs, and shown by a tester. A user added a remark to a log, amended the job, and did both again. The second remark was in no file.

**Cause.** Any file in the place was taken for the publisher's own earlier try. [Snapshots had had the same bug](setting-aside-destroyed-linked-snapshots.md), and a cure of their own.

**Fix.** `store/disk/aside` chooses the place for both. It takes a free name, unless the bytes there are equal.

**Test.** `Published.SettingAsideTakesAFreeName`, and the property in `publishing_property_test.cpp`.
