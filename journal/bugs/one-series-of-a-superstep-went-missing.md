# One of two snapshots of a superstep went missing

**How it showed.** In the simulator, a job stopped for a fault when only one of two series of a superstep was on disk. After the resumption the other was never written, and no event named it.

**Cause.** The stopping job published the one that it had, which marked the whole superstep as done.

**Fix.** A half-made snapshot of the very superstep that a job goes back to is never published. All series of that superstep are taken again, together, from its saved state.

**Test.** `Snapshots.AJobThatStopsPublishesNoSuperstepWithoutAllItsSeries`.
