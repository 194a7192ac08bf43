# OpenMP in main() or in a plug-in made the answer depend on a node's cores

**How it showed.** A job whose `main()` normalised a table with a parallel sum was resumed on nodes with three cores and not four,
and finished with another digest. So did one whose kernels called a library that `main()` had opened with `dlopen`.

**Cause.** Teams were forbidden only when a thread first ran a kernel, long after `main()`, and through symbols that are null if
OpenMP is loaded later.

**Fix.** The runtime forbids teams before `main()` begins, and sets `OMP_THREAD_LIMIT` and its like for OpenBLAS, MKL and BLIS to
1 for libraries that are loaded later. `bellows` also sets them for every process of a job, which covers the constructors of
libraries and threads that `main()` starts.

**Test.** `test_openmp_has_no_teams_in_main_or_in_a_library_that_it_opens`, in `tests/e2e/test_one_computation.py`.

**Cost.** Set-up code in `main()` runs on one core, and programs that it starts inherit the variables.
