# `./run install` failed on a tree that had not been built

**How it showed.** The tutorial's first command ended with "file INSTALL cannot find libbellows_fortran.a".

**Cause.** It built the two commands, and neither needs the Fortran library. The test installed only whole builds.

**Fix.** It builds the target `installed`, which is declared beside the rules that install.

**Test.** `tests/install/install_test.sh` checks that this target makes every library that is installed.
