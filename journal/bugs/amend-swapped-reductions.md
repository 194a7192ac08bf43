# After amend, the loop was given one reduction's result for another's

**How it showed.** A program was rebuilt with its minimum and maximum declared in the other order. The amended job took the one
for the other in the iteration at which it had stopped or finished, and gave a wrong answer.

**Cause.** The results of an iteration were on record by their numbers alone.

**Fix.** Each is recorded with its kind and type, and a replay must find the same numbers, kinds and sizes in the same order as
the phase's `reduces()`. Otherwise a job that stopped inside an iteration refuses the program, and one that had finished
[runs its last iteration anew, or refuses it too](amend-skipped-the-rest-of-an-iteration.md).

Two of the very same kind, swapped both where they are declared and in `reduces()`, leave every declaration as it was. They are known by what the kernel gives for each on
[the probe's](door-never-compared-a-result.md) made-up cells. If each now gives what the other gave, to within 3% of their difference, `amend` refuses.

A swap that is missed has changed the kernel's results, so a finished job whose last iteration had changed a global with them [is refused](amend-rewrote-the-clock.md) all the same.

**Still open.** That leaves a job that stopped inside an iteration, a global that had come out just as in the iteration before, and the choice whether to go on. There the swap is missed if the same amendment also changes what the kernel gives for them, or if the probe cannot run that kernel or gets the same for both.
Reductions have no names, and their inputs are gone, so nothing then ties a new one to an old one. That very program is also what a user writes who has changed both sums and swapped nothing, so no rule can refuse the one and admit the other.
Refusing when just one gives the other's old value was tried: it refused a program that had merely been given a larger factor.

**Test.** `Amending.NeverGivesOneReductionsResultForAnothers`, in `tests/unit/grid/loop_test.cpp`, and `test_amend_refuses_reductions_that_have_traded_places`, in `tests/e2e/test_one_computation.py`, whose case `3` is expected to fail.

**Cost.** Three more bytes for each result in the record of an iteration, and a number for each reduction in the settings. Older records are still read. `--unchecked probe` overrides the refusal.
