# After amend, the loop was given one reduction's result for another's

**How it showed.** A program was rebuilt with its minimum and maximum declared in the other order. The amended job took the one
for the other in the iteration at which it had stopped or finished, and gave a wrong answer.

**Cause.** The results of an iteration were on record by their numbers alone.

**Fixes that fell short.** Recording each result's kind caught a minimum and a maximum. Two sums were then told apart by what the kernel gave for each on made-up cells, to within 3%.
That missed an amendment which also changed them: a finished job's global went from 14 to -14. Refusing when just one gave the other's old value refused a program that merely had a larger factor.

**Fix.** Reductions have names, and a result goes to the one of its name. Two of a kind without names are refused, unless the user vouches for their order. See [`amend` guesses nothing](../amend-guesses-nothing.md).

**Test.** `AmendingReductions.*` in `tests/unit/grid/takeover_test.cpp`, and `test_two_sums_without_names_are_never_taken_for_each_other` in `tests/e2e/test_amend.py`.

**Cost.** Each result in the record of an iteration carries its name.
