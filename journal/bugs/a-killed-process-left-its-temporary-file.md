# A test failed when a killed process left its temporary file

Found by a run of the end-to-end tests, once.

**How it showed.** `test_a_rollback_only_repeats_lines[python-coordinator]` found one file more than a single process leaves: an empty `tmp89elteto`.

**Cause.** The program writes a file with a random name and renames it. The file was made 20 ms after the coordinator's last step and 14 ms before its successor took over, so the test's SIGKILL fell between the two calls. Any process would have left it. The test was wrong.

**Fix.** The name now holds the writer's process id, and the test allows one such file, of the killed process alone. Any other extra file still fails it.
