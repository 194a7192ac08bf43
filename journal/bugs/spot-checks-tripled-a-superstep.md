# Spot checks tripled a superstep

**Found by** a developer, in the traces of a stream of reclaims.

**How it showed.** Among supersteps of 4.5 s, the 13th and 34th took 13 to 14 s, and the 8th and 32nd took 9 s. A leaver whose switch waited for one was killed.

**Causes.** There were two.

- The sampler priced a check by the phase's recent runs. After thirty cheap tiles it took one that was forty times as costly for 0.2 s of its credit, and spent 9.5 s. The process then owed that, and checked nothing for hours.
- A list's turn that was taken late, by a tile that had just moved, put off the next to four times its own age. That node then checked in supersteps 8, 32 and 128, and the others in 4, 16 and 64.

**Fix.** A tile is priced by its own last run, and no more than 0.05 s is staked on one that has not been timed. A costly tile waits until the credit covers it, so checks still take a thousandth of the time.
A late turn no longer moves the next. Supersteps 4, 16, 64 and so on are still longer, by two runs of the costliest tile that has a source or a receiver.

**Tests.** `CheckCosts.ACostlyTile...`, and `ListTurns.OneThatIsTakenLateDoesNotPutOffTheNext`.
