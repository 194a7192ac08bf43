# What a kernel writes only at its first use was lost

Found by the developer of the rules for a program's files. It was first listed as an upgrade step.

**How it shows.** A kernel writes a heading while a flag of its own is unset. The file gets none.

**Cause.** A spot check runs the kernel before the call that counts. That sets the flag, and [writes nothing](repeated-calls-wrote-twice.md).

**Fix.** The check cannot come second, since a kernel may update its input. So a rehearsal that has written anything is run again. What only the first run wrote goes into the file, once for the job (`first_use.cpp`).

**Cost.** One more rehearsal in each spot check of a kernel that writes files.

**Test.** `test_a_kernel_may_write_a_heading_at_its_first_use`, in `tests/e2e/test_output_habits.py`.
