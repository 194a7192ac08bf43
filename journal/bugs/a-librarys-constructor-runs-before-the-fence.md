# A library's constructor ran before the fence was up

**How it showed.** A program linked a shared library whose constructor called `fopen("solver.log", "w")`. The program was refused, but an earlier `solver.log` had been emptied by then. If the constructor closed the file again, removed one or started a command, nothing was refused, and every process of the job did the same.

**Cause.** The program's own constructor raised the fence, and those of its libraries run earlier.

**Fix.** The runtime defines `__gmon_start__`. The start-up code that the compiler puts into every shared library calls that hook, if anything defines it, just before the library's constructors. So the fence goes up before the first library but the C library. A thread that a constructor starts is the program's too. A build with `-pg` has gprof's definition, which calls `__monstartup`, and a stand-in for that does the same.

| Option | Verdict |
|---|---|
| `.preinit_array` | Only a program may have one. And the C library sets `environ` afterwards, so a new `TMPDIR` would be lost |
| `-z initfirst` for `libbellows.so` | All its constructors would run before those of protobuf and the C library. Only one library can be first, and before glibc 2.34 that is libpthread |
| A second, tiny library that is first | One more file in each package and each job |
| Look afterwards for files that were left open, as before | Too late, and blind to the rest. It is deleted |

**One exception.** A node into which the site has preloaded a tool raises the fence after the libraries, as all processes used to, so that a profiler may open its log. `create` has held the program's own libraries to the fence.

**Test.** `test_a_librarys_constructor_meets_the_fence` and the three after it, in `tests/e2e/test_fence.py`.
