# bellows::load read zeros for a missing part of an HDF5 dataset

**How it showed.** A virtual dataset joined one file for each rank. With one of them deleted, the job finished on zeros; with one
edited after `create`, it used the new numbers. External storage that was cut short gave zeros too.

**Cause.** The preflight opened only the top file. HDF5 opens the others when it reads, and fills in silently for those that it
cannot.

**Fix.** The preflight finds and opens every source as HDF5 would, through any depth, and checks that it has the cells. That also
makes each an input, which is kept or compared. Each tile checks its own sources again after reading them.

**Test.** `Load.AVirtualDatasetNeedsAllOfItsSources` and `Load.ExternalStorageMustBeWhole`, in `tests/unit/hdf5/load_test.cpp`.

**Cost.** A virtual dataset that may grow without limit is refused, since a missing part cannot be told from one that is yet to
come.
