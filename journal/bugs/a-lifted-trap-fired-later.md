# A trap that a kernel had lifted fired in the runtime

An independent tester of programs found it.

**How it showed.** `main()` trapped divisions by zero. A kernel lifted that trap, and divided a `long double` by zero. The process died of SIGFPE after the kernel had returned.

**Cause.** The x87 unit traps whenever a flag is raised whose trap is on. Since [the mode is put back as soon as a kernel returns](a-kernels-rounding-reached-its-check.md), that mode has the program's traps.

**Fix.** Before a mode is put back, the flags of its traps are cleared (`FloatModeGuard`).

**Test.** `WhatWasRaisedWithoutATrapDoesNotTrapLater`, in `tests/unit/grid/float_mode_test.cpp`.
