# After amend, the loop was given one reduction's result for another's

**How it showed.** A program was rebuilt with its minimum and maximum declared in the other order. The amended job took the one
for the other in the iteration at which it had stopped or finished, and gave a wrong answer.

**Cause.** The results of an iteration were on record by their numbers alone.

**Fix.** Each is recorded with its kind and type, and a replay must find the same numbers, kinds and sizes in the same order as
the phase's `reduces()`. Otherwise a job that stopped inside an iteration refuses the program, and one that had finished leaves
its last iteration as it was.

**Still open.** Two reductions of the very same kind, swapped both where they are declared and in `reduces()`, leave every
declaration as it was. That cannot be told from a new program that means to use the results the other way round, which `amend`
exists to allow. It would take names for reductions. `Amending.StillMistakes...` expects that to fail.

**Test.** `Amending.NeverGivesOneReductionsResultForAnothers`, in `tests/unit/grid/loop_test.cpp`.

**Cost.** Three more bytes for each result in the record of an iteration. Older records are still read.
