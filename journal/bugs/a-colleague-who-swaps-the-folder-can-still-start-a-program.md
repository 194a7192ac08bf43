# A colleague who could swap a job's folder could still have a program started

**How it showed.** In a project folder without the sticky bit. A colleague who may read `settings.json` swapped JOB just as a node started, and their program, library or Python module ran as the owner.
Under Slurm, a link in place of the job's copy of `bellows` had a batch script start another program of the owner's, and a link in place of JOB another job.
A job that colleagues were allowed to read did not start under Slurm at all.

**Cause.** The program was loaded by name, from a folder whose name was secret only until someone read it. The batch script asked who owned the file that it ran, and for mode 0700, but not who had put it there.

**Fix.** The program's folder is opened through the descriptor of the JOB that was checked, and handed down open. A program that would look for code beside itself is started from a copy in memory, which has no folder.
At first `readlink -f "$0"` failed on such a copy, so that a script took the working folder for its own, and ran what a colleague had laid there. It now finds `/`, or runs in place if it insists on a file that exists.
The batch script checks the folder as well as the file, and `bellows` then checks the job's id.

**Test.** `test_a_colleague_who_has_read_the_settings_has_no_code_run` and the one after it, in `tests/e2e/test_strangers.py`; `test_a_batch_script_starts_nothing_else_of_the_owners` and the one after it, in `tests/e2e/test_slurm.py`.

**Cost.** Only in such a folder. A script, or a binary that searches `$ORIGIN`, takes its size in memory on each node, sees `/proc/self/fd/48` as its path, and is named `48` in `top`.
A wrapper that closes descriptor 47 leaves the program with the originals of its libraries and inputs, which are checked.
