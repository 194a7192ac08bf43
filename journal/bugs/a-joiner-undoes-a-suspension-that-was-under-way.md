# A joining node undoes `suspend` if the job was already suspending itself

**How it showed.** All working nodes were asked back, so the job began to suspend itself. A user's `suspend` came in the same second, and succeeded. A node that had been trying to join through a firewall then resumed the job.

**Cause.** A node that is still joining leaves if a user has suspended the job, but resumes one that stopped for want of nodes. The history gives only the second reason, so the user's request seems not to be recorded.

**Still open.** It was found too late to try a fix. That would be to record a request that meets a suspension under way. Nothing is lost. If `suspend` says that the job "does not fit", look at `bellows status`, and suspend again.

**Test.** A round of `tests/known/test_rounds.py`, which is expected to fail when its processes race as they did. It has shown once.
