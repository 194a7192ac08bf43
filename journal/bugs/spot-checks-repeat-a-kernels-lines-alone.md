# A program that runs alone repeats some of a kernel's lines

Found by an independent tester of the clients.

**How it shows.** A kernel appends a line to a file in each superstep. Run without `bellows`, the file has some lines several times.

**Cause.** Spot checks rehearse the kernel. Only a process of a job follows its files, which [a repeat](repeated-calls-wrote-twice.md) needs in order to keep positions right.

**Fix.** Alone, each check runs in a copy of the process that only seems to use files, as the guard's copies do (`check_in_sandbox` in `solo.cpp`). If a check fails there, it and all later ones run in the process itself, so no program is accused for what a copy lacks.

**Not taken: to follow the files as a job does.** That needs marks in JOB and, for Python, a preloaded runtime. And one process would cease to be an independent reference for the tests of files.

**Cost.** A copy took about 7 ms on a busy machine, so fewer very small tiles are checked when a phase first runs. There, single runs of `heat 64 10` went from 0.06 to 0.16 s, and of `heat 6000 100` from 9.3 to 9.6 s.

**It stayed open** for a program that cannot run in a copy: one whose kernel reads a file that stays open or a command's output, or whose check computes for over 10 s.

**The end of it.** [The fence](../fence.md) refuses every such write before it has effect, and the code that is described here is gone. A program writes through `append()` and `replace()`, also when it runs alone. No command starts.

**Tests.** `test_it_is_refused_alone_and_at_create`, in `tests/e2e/test_fence.py`, and `test_alone_they_go_to_the_current_folder_and_begin_anew`, in `tests/e2e/test_door.py`.
