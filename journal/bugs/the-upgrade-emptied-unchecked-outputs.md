# The upgrade from format 4 emptied `--unchecked` outputs

**How it showed.** Found by an independent tester of upgrades. A job's `main()` created an HDF5 file, which the old manual said to name with `--unchecked`. `amend` ran that `main()`, and all samples were gone. So were an old log's lines, if the user followed the advice in `amend`'s refusal.

**Cause.** In format 4 only the job's first `main()` could empty such a file. Behind the fence the same word lets every `main()` do so.

**Fix.** When `amend` first runs the program of a job from before the fence, `--unchecked` frees no file that already holds bytes, except for appending. The refusal comes before the call has effect, and says to move the file to safety.

**Test.** `test_an_unchecked_output_of_an_older_job_is_not_emptied`.
