# A spot check's poison sprang a correct program's floating-point traps

**How it showed.** A Fortran kernel took `max` of a whole array, ghost cells and all, and used only the cells that it had declared. Built with `-ffpe-trap=invalid,zero,overflow`, it died of SIGFPE in its first superstep.

**Cause.** Checks run a kernel on a copy whose undeclared ghost cells hold NaNs or huge numbers, and they did so with the program's traps on.

**Fix.** Such runs have no traps. The real run, which follows, has them as before.

**Test.** `SpotChecks.SpringNoTrapWithWhatAKernelThrowsAway`.
