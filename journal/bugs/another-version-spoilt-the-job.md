# After an upgrade of Bellows, neither version could resume a job

**How it showed.** The newer `run` rewrote `settings.json` with a field that the job's own copy of its program, and the older command, could not read. And `create` accepted a program that was linked with another version, whose nodes then all exited.

**Cause.** Nothing compared versions.

**Fix.** The settings have a format number, and a program reports its own when it describes itself. `create` and `amend` refuse a program of another format. A job of an older format is refused, before anything is written,
by every command that would start part of it. It can still be looked at, exported and cancelled, the older Bellows can go on with it, and `amend` with a rebuilt program brings it up to date. A job of a newer format is not opened.
The older nodes leave no sign in JOB, so `amend` refuses an older job that has run and has not ended, until the user says that they are dead. A copy of an older job keeps its settings until it is amended.
It came back once within format 1, when the probe gained a list: a resume wrote that as empty, and the job's older program could not read it. Empty lists of the probe are now left out, so such a job resumes as it is.

**Test.** The last four tests of `tests/e2e/test_one_writer.py`, and `Settings.AProbeGainsNoKeyThatTheJobsOwnProgramMayNotKnow`.

**Cost.** Jobs from before this change are of format 0, and need that `amend`.
