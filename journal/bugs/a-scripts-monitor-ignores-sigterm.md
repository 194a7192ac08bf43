# A launch script's monitor ignores SIGTERM

Found by an independent tester of programs' habits.

**How it shows.** With `monitor & model; kill $!; wait`, the job finishes, but the script never gets past `wait`, and `run` does not exit.

**Cause.** A scheduler sends SIGTERM to all of a job's processes, and the script must outlive that for its node to leave in order. So it is started with SIGTERM and SIGINT blocked and ignored, and its children inherit that.

**Still open.** No fix has been tried. End the monitor with `kill -9`.

**Test.** `test_a_script_can_end_its_monitor`, in `tests/e2e/test_script_monitor.py`, is expected to fail.
