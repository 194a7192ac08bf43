# A checkpoint was restored into another tiling

**How it showed.** The tile counts in the `settings.json` of a suspended job were changed from 8 x 4 to 4 x 8. The job resumed with its tiles scrambled, and finished
with every cell wrong. With 8 x 8, each coordinator crashed in turn.

**Cause.** A checkpoint's manifest records the grid, the tiling and the fields, but nothing compared them with the settings.

**Fix.** The coordinator compares them before it chooses a checkpoint. If they differ, the job suspends and says so. The checkpoint is not called damaged, and is left alone.

**Test.** `Stops.ACheckpointOfAnotherTilingIsRefusedAndLeftAlone`.
