# Eight preemptions within one superstep fail the job

**Still open,** and it has no test here yet.

`Recovery::count_setback()` excuses a host or a rack, but not preemptible nodes, so the eighth loss is blamed on the program. The save is kept.

**Way out.** Resume the job.
