# Damage to an export went unnoticed

**How it showed.** Found by a review of the documented limits. If a bit of an export's cell flipped, `load` and Kestrel took the new value.

**Cause.** The cells lie in contiguous datasets, for which HDF5 keeps no checksum.

**Fix.** Those who read the export back also take each array's CRC-32. These follow the end of the HDF5 file (`store/snapshot/seal.hpp`), and `load` and Kestrel check them when a job is created. HDF5 cuts that tail off whenever it has had the file open for writing, so a model that was edited on purpose still loads.

**Not taken.** HDF5's Fletcher-32 filter would have every reader check. But with a filter the library leaves no holes for the nodes to fill, so one process would write all 6 TB first. A checksum in an attribute would outlive an edit.

**Cost.** `create` reads such a dataset once in full. Other readers, such as h5py, check nothing. Nor does `load` for a snapshot, which `bellows verify` covers.

**Tests.** `test_an_export_that_has_been_damaged_is_refused` and the next, in `tests/e2e/test_followed_labels.py`. Both were seen to fail with the comparison of checksums taken out.
