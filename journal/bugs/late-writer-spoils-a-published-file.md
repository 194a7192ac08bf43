# A writer that woke late could spoil a published snapshot or export

**How it showed.** A node's write stalled, and another wrote its share. After the file had been reported whole, the stalled write went through, garbled, and changed a cell.

**Cause.** All writers fill one draft, and that very file was renamed into place. Nothing can take an open file away from a stalled process.

**Fix.** A draft is published only if every writer that was given a share of it has been heard to end. Otherwise the file is laid out again under a new name,
for the nodes that did not fail; an export is written again by the command alone. The late write then lands in a file that has no name any more.

**Test.** `Snapshots.AWriterThatWasPassedOverCannotSpoilThePublishedFile` and `Export.IsNotSpoiltByAWriterThatDiesOrWakesAfterwards`.

**Cost.** After a writer fails, the whole file is written again, not just its share. `export` waits longer for a silent writer: as long as it would need to write everything itself.
