# A file for which `main()` only asked could come or go

**How it showed.** `main()` switched a term on if a certain file existed, in C++ and with Fortran's `INQUIRE`. The file was made while the job was suspended, and the job finished with an answer that belonged to neither setting.

**Cause.** The door knew only of files that were opened.

**First fix.** `create` notes in JOB what `main()` asked for, and what it heard. On every node it hears the same again, with the file's size, just as it reads the job's copy of a file that it opens. So it runs as it did at `create`, and nobody is refused.
The program's own output is the exception, or it would write over its log: before it makes, writes, links, renames or removes such a file, it leaves a mark in JOB, and from then on all hear the truth.
Where the answer is then another, the node must run [the probe](door-never-compared-a-result.md), and is refused, with the file's name, if its kernels give other results.

**What was left.** A *folder* that has gone, or the program's own output, is missed as a switch if the probe cannot see it: if it counts only in some tiles, or after the first few supersteps.
Correct programs ask those very questions, to make their output folder, to choose a machine's scratch space, or to add to their log. The first answer would break them, and a refusal would stop them. Only the whole job, run twice, could tell them from a switch.

**Fix.** [One rule for files](../files.md). `main()` hears the truth, and a node is refused if that is not what it heard at `create`. No probe decides it. A folder that the program makes is its output, and may come and go. One that chooses scratch space must be declared.

**Test.** `test_a_node_is_refused_if_main_gets_another_answer` and `test_the_program_may_make_its_output_folder`, in `tests/e2e/test_files.py`; `test_a_folder_that_main_only_asks_for_may_not_vanish`, in `tests/e2e/test_one_computation.py`.
