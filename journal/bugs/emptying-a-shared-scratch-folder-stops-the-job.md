# Kernels that each empty one scratch folder can stop the job

**Still open.** A second reader noticed that a test had ceased to do this.

**How it shows.** Kernels on four threads each make `$TMPDIR/work`, write in it, and call `remove_all()` on it. In 25 runs of 60 the job stopped, and said that the program kept that folder from one call to the next. No run gave a wrong answer.

**Cause.** Calls' files are kept apart, but their folders are shared, so one call can remove or leave the folder under another.

**Tried.** Keeping folders apart too. That led kernels which rightly share one away from it, where calls that no filter traps could not follow.

**Test.** None yet.
