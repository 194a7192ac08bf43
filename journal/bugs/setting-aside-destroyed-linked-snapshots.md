# Setting aside destroyed snapshots that were linked back

**How it showed.** Found by an independent tester of the latest fixes. After an amendment the user linked the snapshots in `before-amendment.1` back into their series. The next resume renamed each link over its own target. With one link to the whole folder, it deleted them all. They were the only copies.

**Cause.** The links were taken for copies that a backup had revived, which every resume has looked for since [an earlier fix](snapshots-that-were-away-missed-an-amendment.md). Moving one replaced whatever was in its place, and then removed the old name.

**Fix.** Setting aside removes nothing, and replaces no file that holds a byte: a name that is taken gets `.again` added. That holds for `amend`, a resume and `before-restore`. A link to the file's own place is left alone. The cost is that a revived copy keeps its room on the disk.

**Test.** `test_setting_aside_destroys_nothing`, seen to fail without the fix.
