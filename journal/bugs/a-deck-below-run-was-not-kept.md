# A deck on a disk below /run was not held fixed

**How it showed.** A job's deck lay in `/run/media`, where many desktops mount a disk. It was edited after the job had been created, and the job computed with the new one. Found by a reading of the code.

**Cause.** All of `/run` was taken to describe the machine, and such files are no inputs.

**Fix.** A file is an input if it is below `/run/media`, or on any other file system that is mounted or linked below `/run`. Only `/run/lock`, `/run/secrets` and `/run/credentials` are excepted.

**Test.** `test_a_deck_on_a_disk_that_is_mounted_below_run_is_kept`.
