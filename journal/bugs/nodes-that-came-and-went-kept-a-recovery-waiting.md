# Nodes that came and went kept a recovery waiting for good

**How it showed.** In the simulator both holders of a tile died, and two other nodes were paused in turn. The job never went back to its checkpoint.

**Cause.** A recovery that lacks a tile [waits for nodes that were put out](a-majority-gave-up-the-save.md). Each time that one was put out again, the wait began afresh.

**Fix.** A node is waited for only once in a recovery.

**Test.** `Absentees.NodesThatComeAndGoDoNotKeepARecoveryWaiting`.
