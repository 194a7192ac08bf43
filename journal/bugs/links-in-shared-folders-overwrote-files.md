# A link in the `--metrics` folder made a node overwrite any file of its owner's

**How it showed.** Another user put a link in node_exporter's shared folder, and a node wrote its metrics over the manifest of a confirmed
checkpoint. `--trace` and `report` followed links too.

**Cause.** The files were opened by name, which follows a link and empties what it leads to.

**Fix.** For metrics and traces a node removes whatever has the name, and makes a new file in a way that fails if anything is there.
`report` refuses a path that a stranger could have made. If the name cannot be freed, the node warns and does without the file; at first it would not start.

**Test.** `test_metrics_and_traces_follow_no_link`, `test_a_name_that_is_taken_for_metrics_or_a_trace_stops_no_node` and `test_what_a_stranger_made_first_is_refused` in `tests/e2e/test_strangers.py`.
