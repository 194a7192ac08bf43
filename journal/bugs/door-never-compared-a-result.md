# The door compared ingredients, and never a result

**How it showed.** Each cause of a difference between machines had to be known by name. A tuned library that is linked into the
program, or `long double` functions, would have passed, as MATMUL once did.

**Cause.** No kernel was run before a node joined.

**Fix.** `create` runs the start and each phase on one tile, in a forked process that may make hardly any system call and gets
0.25 s. It keeps the hashes that a second process repeats. A node whose processor, caches, number of cores or locale differ must
get the same. A kernel that misbehaves there has no result and leaves no trace. Machines that are alike are not probed, so joining
is as quick as it was, and a faulty node is left to the comparisons that can tell which of two is wrong. The probe sees only what
its cells and [the loop's first supersteps](a-deck-that-a-node-did-not-find.md) reach. `long double` functions are sampled if
the program calls any.

**Test.** `test_another_machine_must_get_the_same_from_the_kernels` and
`test_long_double_functions_are_compared_if_they_are_called`, in `tests/e2e/test_one_computation.py`, and
`tests/unit/node/probe_test.cpp`.

**Cost.** On a busy machine `create` took 0.17 to 0.66 s longer for Kestrel, and at most 0.06 s for the examples. No kernel is
begun after 2 s there, or after 8 s on a node. `settings.json` has one more field.
