# Slurm's own words to a batch script are in no log

**How it shows.** Found by an independent tester who read the latest fixes. Lines such as `*** JOB 2 ON n1 CANCELLED` are not in `JOB/logs/slurm-ID.out`. The program's output is all there.

**Cause.** [A fix](a-log-that-could-not-be-made-ended-the-job.md) gives Slurm `--output=/dev/null`, and the script opens its log itself.

**Still open.** Slurm writes only to a file that it has opened itself, and fails the script if it cannot open it. That stopped jobs for good, which is worse, so the fix stays. Ask `sacct` why an allocation ended, or submit with `--output=slurm-%A.out`, which brings the older bug back.

**Test.** `tests/known/test_slurms_words.py` is expected to fail.
