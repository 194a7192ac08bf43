# A file or library that only a kernel opened could change unnoticed

**How it showed.** A kernel read its table, or opened a plug-in, when it was first called. That was changed while the job was
suspended, and the answer belonged to neither version.

**Cause.** The door sees only what is opened before `run()`.

**First fix.** After each kernel, before its result is used, the node looks whether anything new has been opened. The first node to meet
a file or library records its hash in JOB, and a kernel that has met another version fails, as do all later ones in that process.
The job stops with its last save, and goes on if the file is put back. Forbidding such opens would have been simpler, but MKL and
HDF5 load parts of themselves that way. A file that a kernel fails to open, and does without, is put on record as absent.

So is one that it only asks for, with `stat`, `access`, `std::filesystem::exists` or `INQUIRE`: the record then says whether it was there.
To fail on another answer was tried first, and stopped a correct program, which took such files as cues to wait. So the process now splits at that question. A confined copy hears the first answer,
both run the kernel to its end, and the kernel fails if their results differ. If the copy agrees, every later run of that kernel is first rehearsed in the process itself, with the first answer, and compared, until the file is as it was. At first only the second, fourth, eighth... questions were tried, which missed a file that mattered in one superstep. A file that the job has read may not go, nor may one be read that was absent.
A node looks again once it has put its own answer on record, since two may ask at once. Files that the program makes itself are left out. And a thread that `main()`, the loop or a kernel has started is watched as its parent is, also between `run()` and the door.

A kernel may also ask once, and keep the answer for a later superstep. So each thread's first question gets the job's first answer, as does the first of any thread that the program has started. The next eight in that run of the kernel get it too, since one `INQUIRE` is several questions, and only a later one gives its result. A cue is asked for again, and is heard then.

**What was left.** A kernel cannot be rehearsed if, on the first answer, it does more than compute: it opens a file, say, or waits for this one, or takes ten times as long. A rehearsal would do that for real, which the user has changed the file to prevent.
Such a kernel is split at the second, fourth, eighth... question alone, and the copy ends at its first such call. So the file is missed if it also bears on the results. The case `busy-rare-switch` is expected to fail.

A kernel that does such things only now and then is rehearsed until it first does. A test of this fix found one that then waited, for 1000 polls, for a file that had long been there. So a rehearsal hears the truth once it has asked for a second, and four times the longest real run.
That costs a poll or two. And a kernel whose rehearsal has made, renamed or removed more files than the real run is never rehearsed again. (At first any change by the real run hid those of the rehearsal, so a test's kernel that also wrote a progress file dumped every time.) But that one rehearsal cannot be taken back: a dump that the user has turned off is still written once by each node's thread that meets it.
To send it nowhere would break a program that reads it back or renames it. One case of `test_a_kernel_stops_the_dumps_that_a_file_has_turned_off` is expected to fail.

**Fix.** [One rule for files](../files.md). A kernel may read only inputs, and a question must get the answer that it would have got at `create`. Twins, rehearsals and first answers are gone, and the unwanted dump with them.

**Test.** `tests/e2e/test_files.py`; and `test_a_file_that_a_kernel_found_absent_may_not_appear` and `test_a_kernel_stops_the_dumps_that_a_file_has_turned_off`, in `tests/e2e/test_one_computation.py`.
