# A loop that waited inside an OpenMP region crashed the coordinator in a rollback

**How it showed.** `loop.run()` stood inside `omp parallel`. One lost node became two, and a healthy one was called sick.

**Cause.** A waiting body is ended by an exception, which may not leave a region. It may also be resumed on another thread, of
which OpenMP knows nothing.

**Fix.** The first such call stops the job, with a message that says which directive to remove.

**Test.** `test_the_loop_may_not_wait_inside_a_parallel_region`, in `tests/e2e/test_one_computation.py`.

**Cost.** Such a program no longer runs until the directive is removed.
