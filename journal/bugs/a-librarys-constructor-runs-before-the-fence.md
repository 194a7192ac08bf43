# A library's constructor runs before the fence is up

**Still open.** It can empty a file.

**How it shows.** A program links a shared library whose constructor calls `fopen("solver.log", "w")`. If the library keeps the file open, the program is refused alone and at `create`, but an earlier `solver.log` has been emptied by then. If the constructor closes the file again, removes one or starts a command, nothing is refused, and every process of the job does the same.

**Cause.** The program's own constructor raises the fence, and those of its libraries run earlier. To raise it from `.preinit_array` needs rules that use neither the environment nor the C++ library, which are not ready then.

**What to do.** Load such a library with `dlopen` in `main()`, where the fence holds. Or have it write to `/dev/null`.

**Test.** `test_a_library_cannot_empty_a_file_as_it_is_loaded`, in `tests/e2e/test_fence.py`.
