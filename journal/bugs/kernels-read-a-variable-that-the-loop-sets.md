# Kernels read a variable that the loop had set, and only one node saw it

**How it showed.** `dt` stayed a global of the process, as in a Fortran module. Alone and in check mode the program was right. On three nodes it finished with a wrong answer.

**Cause.** The loop runs on one node, so the others kept the first `dt`. Check mode ran the loop and the kernels in one process, and could not tell.

**Fix.** Check mode forks a second process before the loop has run, and has it repeat every run of a phase's kernel. The results must be the same.
In a job, a process that runs the loop keeps the input of one run of each kernel, and repeats it with each later spot check. If the results have changed, the job stops.
A variable that is set once, before any kernel has run, looks constant from within that process. In a job, it is the comparison between nodes that shows it.

**Test.** `rate` and `rate-set-once` in `tests/e2e/test_slips.py`.

**Cost.** The coordinator keeps up to 64 MiB of inputs; a larger tile is not kept. The extra run comes out of the spot checks' thousandth of the time.
