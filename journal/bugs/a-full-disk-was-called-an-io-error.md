# `create` called a full disk an input/output error

**How it showed.** JOB's disk had no room for the copy of the program. `create` failed, rightly, but with "Input/output error", which sends a user looking for a broken disk.

**Cause.** The C++ library gives that for any write that fails while it copies a file.

**Fix.** A lack of room or of quota is named as such.

**Test.** `test_a_disk_too_small_for_the_program_is_called_full`, in `tests/e2e/test_job_folder.py`.
