# A file for which `main()` only asked could come or go

**How it showed.** `main()` switched a term on if a certain file existed, in C++ and with Fortran's `INQUIRE`. The file was made while the job was suspended, and the job finished with an answer that belonged to neither setting.

**Cause.** The door knew only of files that were opened.

**Fix.** `create` notes in JOB what `main()` asked for, and what it heard. A node that hears otherwise must run [the probe](door-never-compared-a-result.md), and is refused, with the file's name, if its kernels give other results.
A switch that is kept in the globals was always compared.

**Still open.** The switch is missed if the probe cannot see it: if only the loop uses it, or a kernel only in some tiles or supersteps, or one that cannot be probed.
To refuse every other answer would stop each program that looks for its own output, as Fortran's `OPEN` always does. To give the first answer again would have such a program write over its log.
Open the file, and it is held fixed.

**Test.** `test_a_file_that_main_only_asks_for_may_not_appear`, whose case `brief` is expected to fail, and `test_a_file_that_main_asks_for_to_no_effect_may_appear`, in `tests/e2e/test_one_computation.py`.

**Cost.** One small file in JOB. A node that hears another answer joins later by the time of the probe, which is about 2 s at most on a machine like the first.
