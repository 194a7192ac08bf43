# A colon in JOB's path let another user run code as the job's owner

**How it showed.** A job in `/scratch/run-09:30` used a library of its owner's. Another user made `/scratch/run-09`, put a library of that
name there, and the next node ran it.

**Cause.** The folder with the job's copies of its libraries went into `LD_LIBRARY_PATH`, where a colon separates folders. `;` and `$` are
special there too, and none can be quoted.

**Fix.** Such a path is refused, when the job is created and whenever its program is started, since a job can be moved.

**Test.** `test_libraries_are_not_loaded_by_a_path_that_the_loader_would_misread` in `tests/e2e/test_strangers.py`.

**Cost.** A program with libraries of the user's own cannot have those three characters in JOB's path.
