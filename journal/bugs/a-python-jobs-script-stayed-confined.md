# A Python job's launch script could not move its results

An independent tester of programs found it.

**How it showed.** After `python model.py; rm -rf results; mv out results`, the results were the empty ones of `create`.

**Cause.** Such a script has the runtime preloaded in place of the guard, so each of its commands acted as a later `main()`, also after the job's end.

**Fix.** Its run has a name too, and the runtime does nothing in a command of the run that has finished the job. [Some cases remain](a-second-nodes-script-deleted-the-results.md).

**Test.** `test_a_python_jobs_script_moves_its_results`, in `tests/e2e/test_launch_scripts.py`.
