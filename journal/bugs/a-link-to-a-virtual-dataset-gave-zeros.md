# A virtual dataset that was named through a link was loaded as zeros

**How it showed.** Found by a test of programs. `model.h5` was a link to a virtual dataset in another folder, whose sources lay beside it. One process read it well. A job read zeros, in `bellows::load` and in Kestrel, and finished.

**Cause.** HDF5 asks whether the name is a link, and only then looks for sources beside its target. A node asked that of the job's copy, which is a plain file. HDF5 fills in zeros for a source that it does not find,
and our own check of the sources found them, since it followed the link without asking.

**Fix.** `create` notes where the name of each kept input leads, and whether it is a link. On nodes `lstat` and `realpath` give those answers, to any library, and also once the link has gone.

**Test.** `test_a_virtual_dataset_may_be_named_through_a_link`, in `tests/e2e/test_like_one_process.py`.

**Cost.** One more small file in `JOB/program`.
