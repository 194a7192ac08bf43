# `export` replaced the job's own input

**How it showed.** A job ran `kestrel --model model.h5`, and its user typed `bellows export JOB model.h5`. The export succeeded. The input had over 64 MiB, so JOB had no copy of it: no node could join, and the job could not be resumed.

**Cause.** The check of a destination knew only the names inside JOB.

**Fix.** One function now guards every path that a command writes to: `export` and its index, `report`, and a node's `--trace` and `--metrics`. It refuses

- the job's inputs and libraries, compared by inode, and by the resolved name if the file is absent;
- a file that the job's command names, or that matches `--unchecked`, since the job keeps no list of such inputs;
- any part of JOB, also one that is linked to another disk. Only snapshots were followed there before.

A slash in a node's name no longer leads its trace or metrics out of their folder.

**What was weighed.** To replace only files that are themselves exports would need no list. But an export is often the next job's input, and a script that exports into a file from `mktemp` would break.
Nothing tells which files another job reads, as with `cp`. That job finds the change when a node next joins, or reads the file.

**Tests.** `tests/e2e/test_destinations.py`.
