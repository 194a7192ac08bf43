# `BACKSPACE` garbled a log

An independent tester suspected it, and the developer of the rules for a program's files found it so.

**How it showed.** A Fortran loop wrote a record and an end mark, and went back over the mark. After a release of the coordinator, the log silently differed from one process's.

**Cause.** gfortran goes back from where its own process last wrote, which was taken for a move within a record.

**Fix.** A `BACKSPACE` in an output that outlasts the iteration stops the job, unless that iteration has rewound it.

**Test.** `test_a_backspace_in_a_log_stops_the_job`, in `tests/e2e/test_output_habits.py`.
