# The copy of a program loaded a library from beside the job

**How it showed.** A program was linked to look for libraries in `$ORIGIN/../../../../lib`, as deep build trees do. With JOB in `/tmp`, its nodes loaded what was in `/tmp/lib`, which any user can make.

**Cause.** Nodes run a copy in `JOB/program/NAME/bin`. `$ORIGIN` is then that folder, and four steps up from there is outside JOB.

**Fix.** `create` and `amend` look in the program, and in the libraries that they copy, for a path from `$ORIGIN` with more than three steps up. If there is one, the program runs in place, where the path means what its author meant.

**Test.** `test_a_programs_copy_looks_for_no_library_beside_the_job` in `tests/e2e/test_strangers.py`.

**Cost.** Such a program must be left as it is while the job lasts, and `create` says so.
