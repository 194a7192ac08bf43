# Cells that were never written were loaded as zeros

**How it showed.** An HDF5 dataset lacked some of its chunks, as when its writer has died. `bellows::load` and Kestrel took the fill value for those cells, and said nothing.
So they did for cells of a virtual dataset that no source covers. Found by a reading of the code.

**Cause.** HDF5 takes that for no error.

**Fix.** Such a dataset is refused when the job is created. So is a file whose writer died or is still at work: its superblock says so, though HDF5 heeds that only in its newest format.

**The rest is closed as a limit:** [line 5 of the contract](../../docs/limits.md#5-your-inputs-are-what-you-meant-and-the-disk-keeps-what-it-has-synced). A chunk, or a dataset without chunks, that was written in part still passes if its writer closed the file. HDF5 keeps no record of which of its cells were written, so no reader can tell them from true zeros. A file with half a chunk written, and one with zeros written into the other half, were compared. They are equal byte for byte, with chunks or without.

**Cost.** A dataset that was left sparse on purpose must be written out in full. Compression keeps it small.

**Test.** `Load.CellsThatWereNeverWrittenAreRefused` and `Load.SoAreThoseOfAVirtualDataset`, and `test_a_file_whose_writer_died_is_refused`.
