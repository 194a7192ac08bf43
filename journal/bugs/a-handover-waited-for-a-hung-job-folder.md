# A handover waited for a hung JOB

An independent check of the promises found it, with JOB on a mount whose server was stopped for 135 s.

**How it showed.** The coordinator was released during the hang. Its successor's loop blocked, and no superstep ended until JOB was back. The job rolled back, and both leavers were late.

**Cause.** Before each replay, the loop's thread read a mark in JOB that said how far an earlier process had written the program's files. It did so even for a program that wrote none.

**Fix.** That mark went with the rest of the guessing that [the fence](../fence.md) replaced. The loop's thread reads nothing in JOB.

**Test.** None in the suite, since it takes a mount that hangs for minutes, and the code is gone.
