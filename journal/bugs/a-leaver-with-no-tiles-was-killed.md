# A leaver with no tiles was killed

**Found by** a developer, in a stream of reclaims with `--within 30`.

**How it showed.** A leaver had given up its tiles after 11 to 22 s, and waited for a few copies. It was reported released at 29.8 to 31.9 s, and was killed at 30. That cost no rollback.

**Causes.** Such a leaver goes at its deadline if the save is on disk.

- The save was written by the job's own notice of 120 s, or if the estimate said that a leaver might be late. With a hopeful estimate that began 0.3 s before the deadline.
- The release was decided 1 s before the deadline. On full links the ledger, the tree and the exit took 0.2 to 1.9 s.

**Fix.** The writing begins no later than 4 s and two writings before any deadline.

**What was taken back.** We also decided the release 2 s before the deadline, and the final runs of the stream had that. It was reverted, so the second cause stands.

**What is left.** If the disk stalls, so do the checkpoint and a ledger that shares it. A stall of 20 s killed three such leavers in two runs.

**Test.** It has none of its own. The story of `Stream.OnTightLinksWithSlowNewsNobodyIsKilled` showed it with 7.5 Mbit/s and a latency of 0.04 s.
