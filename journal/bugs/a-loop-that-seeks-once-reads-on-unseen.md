# A loop that sought once, and then read on, got a wrong answer

**How it showed.** `main()` left a series open. The loop sought past its heading once, and then read the next record in each iteration.
After a resume it started from the first record again, and the job finished with a wrong digest and no warning.

**Cause.** No save holds a file's position, and `LeftOpen` forgot a file at its first seek. It also missed a file that the loop had opened, a kernel that read through stdio, and reads that a C++ stream served from its buffer.

**Fix.** A seek lasts for one iteration, or one call of a kernel. Any other read stops the job: see [open files](../open-files.md), which also says what is still not seen.

**Tests.** `test_a_loop_that_seeks_once_and_reads_on_is_stopped_or_right`, in `tests/e2e/test_file_gaps.py`; `test_to_read_on_stops_the_job` and `test_a_read_at_a_known_place_is_right`, in `test_open_files.py`.
