# An extended job renamed a stump over its results

Found by an independent tester of programs.

**How it showed.** The code after `run()` renames `results.part` to `results`. Once the job had been extended by `amend`, only the new lines were left.

**Cause.** `main()` began the missing file anew, and the code after `run()` ran again.

**Fix.** JOB lists the program's outputs, and notes their sizes as that code begins. `amend` is refused if one has since gone or shrunk, and that code had renamed it, read it or started any command, or a launch script went on after it.

The test showed a second bug. Only `system()` was left out in a process that does not finish the job, so a closing `subprocess.run(["mv", ...])` or `popen` also ran at `create` and at each release. Now all commands are.

**Cost.** A process adds a line to a file in JOB for each new name that it writes. Whoever has cleared away outputs of such a job by hand must give `--unchecked earlier-outputs`.

**Wrong guesses.** That it would do to note calls of `rename`: a command can move the log too. And that the mark `kLog` names all logs.

**Tests.** `test_a_job_that_has_renamed_its_log_is_extended_only_with_that_log` and the two after it, in `tests/e2e/test_output_habits.py`.
