# A library's buffer can hide that the loop reads on

**Still open.** The answer can be wrong in silence.

**How it shows.** `main()` opens a small compressed file and reads its heading. The loop takes the next byte with `gzgetc`. Nothing stops the job, and a node that takes the loop over begins again at the first byte.

**Cause.** The whole file is in zlib's buffer by then, and `gzgetc` is a macro that makes no call. The position is [state on the heap](../../docs/variables.md#what-can-be-missed).
The same goes for a static zlib, for other decompressors, and for a thread that reads ahead into a queue, or that waits for work by polling or on a pipe.
The job is stopped when a library next fills its buffer, or if a spot check or a replay meets a record that differs.

**What to do.** Read the series in `main()`, and index it by the step.

**Test.** `test_to_read_on_in_a_librarys_buffer_stops_the_job`, in `tests/e2e/test_file_detours.py`.
