# A file for which `main()` only asked could come or go

**How it showed.** `main()` switched a term on if a certain file existed, in C++ and with Fortran's `INQUIRE`. The file was made while the job was suspended, and the job finished with an answer that belonged to neither setting.

**Cause.** The door knew only of files that were opened.

**Fix.** `create` notes in JOB what `main()` asked for, and what it heard. On every node it hears the same again, with the file's size, just as it reads the job's copy of a file that it opens. So it runs as it did at `create`, and nobody is refused.
The program's own output is the exception, or it would write over its log: before it makes, writes, links, renames or removes such a file, it leaves a mark in JOB, and from then on all hear the truth.
Where the answer is then another, the node must run [the probe](door-never-compared-a-result.md), and is refused, with the file's name, if its kernels give other results.

**Still open.** A *folder* that has gone, or the program's own output, is missed as a switch if the probe cannot see it: if it counts only in some tiles, or after the first few supersteps.
Correct programs ask those very questions, to make their output folder, to choose a machine's scratch space, or to add to their log. The first answer would break them, and a refusal would stop them. Only the whole job, run twice, could tell them from a switch.

**Test.** In `tests/e2e/test_one_computation.py`: `test_main_hears_the_first_answer...`, `test_main_hears_the_truth_of_a_log...`, and `test_a_folder_that_main_only_asks_for_may_not_vanish`, whose case of 50 supersteps is expected to fail.

**Cost.** A few small files in JOB. `main()` does not see a cue that is made after `create`, or a file that another process writes, unless it is named with `--unchecked`. A node that hears another answer joins later by the time of the probe, which is about 2 s at most on a machine like the first.
