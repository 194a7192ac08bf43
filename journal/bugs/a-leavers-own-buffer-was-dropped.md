# A leaver's own buffer was dropped

Found by the developer of the rules for a program's files. It was first listed as an upgrade step.

**How it showed.** A program collects lines, and writes the last of them after `run()`. Those of a process that did not finish the job were lost.

**Cause.** Such a process only rehearses that code, so that a closing line comes once.

**Fix.** A leaver adds those of its lines that look like records: each differs only in its numbers from another, or from one of the log's last (`late_lines.cpp`). It leaves out as many at the end as a process adds that has computed nothing, which `create` tries.
Such lines come late.

**Wrong guess.** That all lines are records if that process adds none. An independent tester of programs found that `if (series) fputs("</series>", series)` then put a footer in the middle of the file at each release.

**A second wrong guess.** That a line which is like no other can be dropped. An independent tester of programs' habits found that a suspension then lost a row buffered as `1,2,3,`. A row of numbers is now a record. Whatever else is left out goes to `NAME.left-out`, unless it differs only in its numbers from what the tried process added. `run` and `status` name that file. Only `run` adds a warning to the history, so a job under Slurm lacks that.

**Cost.** A true footer also makes that file and its warning, if the tried process wrote none or worded it differently. If it wrote none, a footer that is only a row of numbers lands among the records.

**What that left open:** such lines, and binary records before a closing one, have to be put back by hand. The calls are the same as for a footer. Empty the buffer within the call that fills it.

**The end of it.** [The fence](../fence.md) refuses every such write before it has effect, and the code that is described here is gone. A program writes through `append()` and `replace()`, within the iteration that has the lines. No leaver runs the code after `run()`.

**Tests.** `test_it_is_refused_alone_and_at_create`, in `tests/e2e/test_fence.py`, and `test_through_a_join_a_handover_crashes_a_resume_and_an_amendment`, in `tests/e2e/test_door.py`.
