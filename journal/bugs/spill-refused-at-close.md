# Copies that a file server had refused counted as saved

**How it showed.** A node's scratch folder was on a file system that reports a full quota only when a file is closed, as NFS does. Twelve
copies were empty files, the step was reported saved, and one loss took the job back to its start.

**Cause.** Spilled files were closed without looking at the result.

**Fix.** A spill counts only once its file has closed without an error. On a file system that is not known to be local, it is synced first.
A failure is then like any other full scratch disk: the save fails, the last one stands, and the node is named.

**Test.** `Shelf.ASpillThatIsRefusedLateDoesNotCount`.

**Cost.** Spilling to a network file system waits for the server, once for each file.
