# Cells that were never written were loaded as zeros

**How it showed.** An HDF5 dataset lacked some of its chunks, as when its writer has died. `bellows::load` and Kestrel took the fill value for those cells, and said nothing.
So they did for cells of a virtual dataset that no source covers. Found by a reading of the code.

**Cause.** HDF5 takes that for no error.

**Fix.** Such a dataset is refused when the job is created. HDF5 keeps no record of which cells within a chunk were written, so a chunk, or a dataset without chunks, that was written in part still passes.

**Cost.** A dataset that was left sparse on purpose must be written out in full. Compression keeps it small.

**Test.** `Load.CellsThatWereNeverWrittenAreRefused` and `Load.SoAreThoseOfAVirtualDataset`.
