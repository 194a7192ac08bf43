# Kestrel died of a thick sponge, and accepted nan

**How it showed.** `--grid 100,100,100 --sponge 48` died of SIGFPE. `--spacing nan` ran, and reported a misfit of 0.

**Cause.** There was no room for one gap between receivers, and it divided by their number. A NaN fails no comparison, so it
passed every range.

**Fix.** There are always receivers at both faces of the sponge, and every number in the options must be finite.

**Test.** `test_a_thick_sponge_leaves_receivers_at_its_faces` and `test_a_value_that_is_not_a_number_is_refused`, in
`tests/e2e/test_kestrel_inputs.py`.
