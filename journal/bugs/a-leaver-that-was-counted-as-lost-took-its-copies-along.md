# A leaver that was counted as lost took its copies along

**How it showed.** In the simulator the coordinator's host died, and the ledger was wiped. A newcomer took over after 5 s, and was asked to suspend the job. It did so at once, and six living nodes left with the save.

**Cause.** There were three. A leaver that read that it was lost exited, even while the job waited for its copies. So did one whose SIGTERM the job had never heard of, after a cut.
A suspension took a record with no layout for that of a job which had not begun. And where a full disk had kept the last coordinator's name out of the history, a newcomer gave the members no time to miss that one.

**Fix.** While a recovery takes stock, a leaver that is out offers itself as a [reserve](a-sick-node-or-a-leaver-went-as-its-partner-died.md). If a tile is lacking it is taken back, and then drained.
A suspension waits for absent nodes whenever the history has a save that is not on disk. Such a newcomer waits for three failure timeouts more.

**Test.** `Exits.LeaversThatAreCountedAsLostBringTheirCopiesBack`, `SoDoLeaversThatTheLedgerHasForgotten`, `LastCopy.AndSoDoesASuspensionThatItIsAskedFor`, `ANewcomerThatFindsNoTraceOfTheMembersLetsThemGoFirst`, and seed 20104365 of the regressions.

**Cost.** A leaver that was lost may stay for a failure timeout beyond its deadline, and longer if it is taken back. `Join` and `Dismissal` have new fields.
