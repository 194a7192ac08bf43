# Archives that Python held open were spoilt

An independent tester of programs found it.

**How it showed.** A script opened a `.gz`, a `.zip` or SciPy's `netcdf_file` before `run()`, and added to it in the loop. After a handover it was unreadable, or had only the last process's part. A text in `utf-8-sig` got a byte-order mark from each process.

**Cause.** Each object has its own idea of what the file holds. Only C's zlib and NetCDF were refused for that.

**Fix.** `run()` refuses such an object that is open for writing, and one of `bz2` or `lzma`. It also has each open text write its mark, as a part of `main()`.

**Tests.** `test_an_archive_may_not_be_left_open` and the case `mark`, in `tests/e2e/test_next_process.py`.
