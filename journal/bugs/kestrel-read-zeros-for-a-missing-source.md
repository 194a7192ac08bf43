# Kestrel inverted zeros for a missing part of its HDF5 shots

**How it showed.** Found by a test of Kestrel's inputs. The traces were a virtual dataset, with a file for each shot. With one of those deleted, before or after `create`, the job finished, and its misfit even looked better. So it was with external storage that was cut short.

**Cause.** [The same bug in `bellows::load`](load-read-zeros-for-a-missing-source.md) had been mended, but Kestrel has a reader of its own.

**Fix.** That reader makes the same check, which is now in `bellows/hdf5.hpp`: of every source as it opens a dataset, which makes each an input of the job, and of those that it has used after each read.
A virtual dataset that may grow without limit is refused.

**Cost.** With its shots in 400 files, a short run took 8.0 s of processor time, against 3.3 s before (one run each).

**Test.** `missing source`, `short storage` and `test_the_file_behind_a_dataset_is_kept_by_the_job`, in `tests/e2e/test_kestrel_inputs.py`.
