# A steady stream of reclaims stopped the job

**How it showed.** With one of 64 nodes asked back every 10 s, on 30 s of notice, the job made no progress.

**Cause.** There was one drain at a time, each request aborted it, and saves waited behind it.

**Fix.** [Drains run side by side](../streams-of-reclaims.md). That page says how much of the time is useful now.

**Tests.** `tests/scripted/streams_test.cpp`, `Scale.AStreamOfReclaimsCostsNoRollbackAndLittleWork`, and the simulator's `--stream`.
