# A statically linked NetCDF stops a correct program

**Still open.** Nothing is lost.

**How it shows.** `main()` opens a classic NetCDF file, and the loop reads the record of its step. The job stops, and says that the program reads the file "from where it left off".

**Cause.** NetCDF knows where its file stands, and skips a seek that it does not need. That looks just like a loop that reads on. Its files are excused by the name of the library that opened them, which a static one does not have.

**What to do.** Name the file with `--unchecked`, or link the shared library.

**Test.** `test_netcdf_may_read_an_open_file_though_it_is_not_known_by_name`, in `tests/e2e/test_file_detours.py`. It loads a copy of the shared library under another name.
