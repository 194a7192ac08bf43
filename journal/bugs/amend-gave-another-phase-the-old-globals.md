# `amend` gave one phase the globals that were meant for another

**How it showed.** Found by a test of programs. The loop ran sweeps until a solve had converged, added the time step to its clock, and advanced the cells. The job was stopped just after a solve, and amended with a tighter tolerance.
It finished at time 6, with the cells of time 5.

**Cause.** A job that stops inside an iteration has its globals ready for the next phase, and those take the place of the new program's. Here the clock had been moved on for the advance. The new program first ran more sweeps, and then moved it on again.

**Fix.** The job notes which phase it waits for. If the new program comes to that point with other globals, `amend` refuses in three cases: its next phase is another; it has yet to change a value that the old program had changed since the last superstep;
or it ends the iteration there, and would have given the earlier supersteps other globals. Resume the job, and stop it elsewhere.

**Cost.** Five more bytes with each superstep's order. Such an amendment is refused even if it would have done no harm.

**Not covered.** The new program may leave a solve early, change the globals, and begin a second solve with the very same phase. That looks like a program that sets a new parameter between two sweeps, which must be allowed. The change is then lost, as the documents say of any that is made before that line.

**Test.** `Amending.GlobalsThatWereMadeReadyForOnePhaseGoToNoOther`.
