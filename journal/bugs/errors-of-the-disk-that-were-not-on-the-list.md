# Errors of the disk that were not on our list still changed the answer

**How it showed.** Found by a test that tried to break [an earlier fix](a-passing-error-of-the-disk-gave-zeros.md). If `open` failed with EHOSTDOWN, EKEYEXPIRED, EPERM or EINTR, as on network mounts, a tile was still loaded as zeros.
And one EIO went unnoticed on a deck that only kernels read, on a switch for which `main()` only asked, and on the second opening of a large input. Each job finished with a wrong answer, and no warning.

**Cause.** We listed the errors that are faults, and for `open` and `stat` we heeded them only on files that were known to be inputs.

**First fix.** We now list the errors that can be the truth about a file, such as "no such file" or, for a write, "read-only". Any other, on any file but the machine's own, is a fault, and the node is given up or refused.
So is "permission denied" on an input, on a file that is already open, or on one whose rights allow reading. A call that a signal interrupts is made again. Pipes, sockets and devices are left alone.

That left errors that the C library meets in its own calls, and errors that look true. With those too, jobs finished with a wrong answer. Now:

- Every `FILE` reads and seeks through Bellows, so `fread`, `fscanf` and all their kin are covered at once. This replaces two entries in a table of glibc's, in processes that `bellows` starts.
- So are `readv`, `lseek`, and listings: `opendir`, `readdir`, `scandir`, `glob`, `ftw`, `nftw` and `std::filesystem`.
- "No such file" is checked by a second question, past the mount's cache. If the file is there, the call is made again, and if it keeps failing, that is a fault.
  So it is if a kernel has missed a file that is there when the kernel ends, and is older than the node.
- A kernel's "permission denied" goes on record in JOB, as a missing file does. A node that misses what another has read is given up.
  If the one that missed it came first, the *healthy* node used to be given up, and the job finished without the file. Now the job stops, with its last save, and names the file.

**What was left.** A mount may tell every question, on every node that asks, that a file is missing or forbidden. If `main()` did not meet that file at `create`, nothing is left to compare with: the job has seen just what it would see if that were true.
The same holds for a lie that outlasts the second question, if it is told to `main()` or the loop, or of a file that is younger than the node. And `fts_read` and bare system calls are not watched.
So fail if a file is missing, and open it once in `main()`. The case `always` of `test_an_error_that_looks_true_is_noticed` is expected to fail.

**Fix.** [One rule for files](../files.md). A deck that only a kernel opens now stops the job, whether the mount shows it or hides it, since `create` has noted that it was there. A `FILE` is watched through its error flag, so the tables of glibc are left alone. A mount that lies to `create` too is [beyond any check](../../docs/limits.md).

**Test.** Those with "an_error" in their names, in `tests/e2e/test_like_one_process.py`.
