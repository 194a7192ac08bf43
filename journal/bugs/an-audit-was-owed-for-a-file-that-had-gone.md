# A job was suspended for an audit whose file had been withdrawn

**How it showed.** In the simulator, a job that had finished computing was suspended, since "no node can compute" a specimen again. The file was not there.

**Cause.** Its owner had removed it after the coordinator had listed the folder, and the list was not read again.

**Fix.** The folder is listed again whenever a judge fails.

**Test.** `Checkpoints.TheyEndWhateverNodesComeAndGo`, on one of its seeds.
