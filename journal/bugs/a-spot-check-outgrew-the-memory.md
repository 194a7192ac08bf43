# A spot check took fifty times a flat tile's memory

**How it showed.** A node with `--memory 256M` and 32 MiB of state peaked at about 620 MiB. The grid had three dimensions, and was one cell thick.

**Cause.** A check's copy of a field had twelve spare planes at each end, to catch reads that stray far. The tile itself had three.

**Fix.** The spare planes of a copy are limited to 8 MiB at each end, or to one plane for a field that has no margin there. A field's copies are freed as soon as they have been read.
They are still not counted against `--memory`: for a moment, a check takes a few times one tile.

**Test.** `SpotChecks.TakeLittleMoreMemoryThanAFlatTile`.

**Cost.** In a tile with very large planes, a read that strays several planes beyond the halo may crash the check, as it would the real run, and not be named.
