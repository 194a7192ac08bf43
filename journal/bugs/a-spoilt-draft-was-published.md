# A snapshot or an export that was spoilt in the making was published

**How it showed.** In tests that change a few bytes of the unfinished file after a writer has done with its share, as a failing disk or a neighbour's stray write would.
The file was published with wrong cells, and nothing said so. A snapshot's parts, the only other copy, were then deleted.

**Cause.** Each writer read back what it had written, but at once: before the sync, and while the others went on writing beside it. The finished file was never looked at, and has no checksums.

**Fix.** Once every share is written, all of the file is compared with the checksummed parts or checkpoint that it was made from, share by share.
A snapshot that differs is made again, with a warning. An export fails, names the file, and leaves the older one in place.
Damage after a file is published is still not found, since Bellows never reads it again.

**Test.** `Snapshots.ADraftThatIsSpoiltAfterItsSharesWereWrittenIsNotPublished` and `Export.LeavesTheOldFileIfTheDraftIsSpoiltAfterAShareWasWritten`.

**Cost.** The source and the file are each read once more. For an export the command may do most of that by itself, since a running job's nodes do not wait for the last writer. `Assembly` has a new field.
