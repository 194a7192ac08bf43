# A shared library with a marked function crashed the program as it was loaded

**How it showed.** A library with a `BELLOWS_VECTORISED` function was linked with the flags from `pkg-config` and `-z now`. The program died of a segmentation fault before `main()`.

**Cause.** Those flags send the choice of a build through [a function of ours](two-builds-of-a-kernel-differed.md). The library used the program's copy of it, which the loader had not yet made ready.

**Fix.** That function is hidden, so each library has its own.

**Test.** The last part of `tests/install/install_test.sh`.
