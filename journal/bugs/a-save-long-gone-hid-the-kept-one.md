# A save that was long gone hid the one that the nodes kept

**How it showed.** In the simulator, on a full disk, a job went back to a checkpoint and saved again. Its coordinator then died, and it went back to the checkpoint once more, though the others had the whole save.

**Cause.** The history had not been able to take the first rollback, and so ended with a later save, which no longer existed. The successor would accept no older one.

**Fix.** If nobody has the last save that the history names, a recovery takes the newest whole one that a node keeps, provided that it is newer than the checkpoint.

**Test.** `LastCopy.AForgottenSaveDoesNotHideTheOneThatIsKept`.
