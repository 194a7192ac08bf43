# Letting others watch opened the checkpoints

**Found by** an independent tester of the operator's tools.

**How it showed.** After the advised `chmod o+rx JOB`, any user could read the history, the checkpoints, the files and the settings.

**Cause.** They had the umask's modes, and only JOB's own mode guarded them.

**Fix.** What is made directly in JOB gives others no rights, except the summary. A stricter umask would have been simpler, but nodes also write metrics that a site's exporter must read, and run the code after `run()`. Beside that, three private folders lost the bit that keeps files in a project's group, and now keep it.

**Test.** `test_letting_others_watch_opens_only_the_summary_and_all_stays_in_the_group`, in `tests/e2e/test_rights.py`.
