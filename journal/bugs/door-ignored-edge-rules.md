# The door did not compare edge rules, halos, reductions or tile counts

**How it showed.** A `main()` that chose its walls by a variable of the environment was resumed from a shell without it, and
finished with a wrong answer. Tile counts that were edited in `settings.json` scrambled the restored state.

**Cause.** Of all that `main()` declares, only the first globals, the outside values and the phases' names were hashed. Nothing
vouched for the tile counts.

**Fix.** All of the definition that is data is hashed, in a way that stops compiling if a field, edge, reduction or phase gains a
member. The computation also has a hash of the schema, which nodes and `amend` check.

**Test.** `test_other_edge_rules_are_refused` and `test_tile_counts_cannot_be_edited_by_hand`, in
`tests/e2e/test_one_computation.py`.

**Cost.** `settings.json` has one more field.
