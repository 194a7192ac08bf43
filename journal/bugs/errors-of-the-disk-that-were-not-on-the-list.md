# Errors of the disk that were not on our list still changed the answer

**How it showed.** Found by a tester who tried to break [an earlier fix](a-passing-error-of-the-disk-gave-zeros.md). If `open` failed with EHOSTDOWN, EKEYEXPIRED, EPERM or EINTR, as on network mounts, a tile was still loaded as zeros.
And one EIO went unnoticed on a deck that only kernels read, on a switch for which `main()` only asked, and on the second opening of a large input. Each job finished with a wrong answer, and no warning.

**Cause.** We listed the errors that are faults, and for `open` and `stat` we heeded them only on files that were known to be inputs.

**Fix.** We now list the errors that can be the truth about a file, such as "no such file" or, for a write, "read-only". Any other, on any file but the machine's own, is a fault, and the node is given up or refused.
So is "permission denied" on an input, on a file that is already open, or on one whose rights allow reading. A call that a signal interrupts is made again. Pipes, sockets and devices are left alone.

**Test.** Those with "an_error" in their names, in `tests/e2e/test_like_one_process.py`. One of them checks that honest errors cost no node.

**Cost.** A fault costs the node even on a file that does not matter, unless that is named with `--unchecked`. A failed call may take one more call to judge.

**Still open.** A mount that says "no such file", or steadily "permission denied", for a file that is no input of `main()` cannot be told from the truth by the error alone. Reads inside the C library, as by `fread`, and listings of folders, are not seen.
A program that then goes on with a default can finish with a wrong answer, and no warning. No fix was tried for these. So fail if a file is missing, and look at `ferror`.
`test_an_error_that_looks_true_or_is_met_inside_libc_is_noticed` is expected to fail, for a false "no such file" and for an error inside `fread`.
