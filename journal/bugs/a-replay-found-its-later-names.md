# A replay found the names that it was yet to make

Found by an independent tester of programs.

**How it showed.** A release of the coordinator failed a loop that calls `shutil.move(dump, folder)`, or that asserts that a folder is absent and then makes it.

**Cause.** A replay or a second try could make a name again, but a question found the first try's.

**Fix.** JOB notes the iteration that first makes a folder or link, or renames a file to a new name. Until a later try has done so too, it hears that there is none. A file that the first try only opened is still found.
The test also showed that the trial of an amendment left the next iteration's folder behind. It now removes it.

**Cost.** One more note for each such name.

**Tests.** The habit `careful`, in `tests/e2e/test_output_habits.py`.
