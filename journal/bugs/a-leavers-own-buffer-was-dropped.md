# A leaver's own buffer was dropped

Found by the developer of the rules for a program's files. It was first listed as an upgrade step.

**How it showed.** A program collects lines, and writes the last of them after `run()`. Those of a process that did not finish the job were lost.

**Cause.** Such a process only rehearses that code, so that a closing line comes once.

**Fix.** A leaver adds those of its lines that look like records: each differs only in its numbers from another, or from one of the log's last (`late_lines.cpp`). It leaves out as many at the end as a process adds that has computed nothing, which `create` tries.
Such lines come late.

**Wrong guess.** That all lines are records if that process adds none. An independent tester of programs found that `if (series) fputs("</series>", series)` then put a footer in the middle of the file at each release.

**A second wrong guess.** That a line which is like no other can be dropped. An independent tester of programs' habits found that a suspension then lost a row buffered as `1,2,3,`. A row of numbers is now a record. Whatever else is left out goes to `NAME.left-out`, unless it differs only in its numbers from what the tried process added. `run` and `status` name that file. Only `run` adds a warning to the history, so a job under Slurm lacks that.

**Cost.** A true footer also makes that file and its warning, if the tried process wrote none or worded it differently. If it wrote none, a footer that is only a row of numbers lands among the records.

**Still open:** such lines, and binary records before a closing one, have to be put back by hand. The calls are the same as for a footer. Empty the buffer within the call that fills it.

**Tests.** Those from `test_a_leaver_may_empty_its_own_buffer` on, in `tests/e2e/test_output_habits.py`. `test_a_leaver_may_empty_a_buffer_of_one_line` is expected to fail.
