# A leaver's own buffer was dropped

Found by the developer of the rules for a program's files. It was first listed as an upgrade step.

**How it showed.** A program collects lines, and writes the last of them after `run()`. Those of a process that did not finish the job were lost.

**Cause.** Such a process only rehearses that code, so that a closing line comes once.

**Fix.** A leaver adds those of its lines that look like records: each differs only in its numbers from another, or from one of the log's last (`late_lines.cpp`). It leaves out as many at the end as a process adds that has computed nothing, which `create` tries.
Such lines come late.

**Wrong guess.** That all lines are records if that process adds none. An independent tester of programs found that `if (series) fputs("</series>", series)` then put a footer in the middle of the file at each release.

**Still open** for a buffered line that is like no other, which goes only to the node's log, and for binary records before a closing one. The calls are the same as for a footer. Empty the buffer within the call that fills it.

**Tests.** Those from `test_a_leaver_may_empty_its_own_buffer` on, in `tests/e2e/test_output_habits.py`. `test_a_leaver_may_empty_a_buffer_of_one_line` is expected to fail.
