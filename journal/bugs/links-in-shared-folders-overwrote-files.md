# A link in the `--metrics` folder made a node overwrite any file of its owner's

**How it showed.** Another user put a link in node_exporter's shared folder, and a node wrote its metrics over the manifest of a confirmed
checkpoint. `--trace` and `report` followed links too.

**Cause.** The files were opened by name, which follows a link and empties what it leads to.

**Fix.** For metrics and traces a node removes whatever has the name, and makes a new file in a way that fails if anything is there.
`report` refuses a path that a stranger could have made.

**Test.** `test_metrics_and_traces_follow_no_link` and `test_what_a_stranger_made_first_is_refused` in `tests/e2e/test_strangers.py`.
