# A SEG-Y file that was cut between two traces passed as a smaller one

**How it showed.** Kestrel took shots that ended after a trace, or a model that ended after a line, and inverted what was left.

**Cause.** It counted the traces by the file's size alone.

**Fix.** Someone must count the shots' traces. The file does if it is of revision 2 and has that field, or if its writer put the whole count in the field for one ensemble, as segyio and ObsPy do.
Otherwise the user gives `--shots`, or `--trace-count` if the last shot is not of the average size. A count that the file contradicts is refused, for a model too.

The first fix guessed from the shape of the last shot, and passed a file that was cut between two shots. That guess is gone.

**What no reader can tell.** A model with no count that is cut exactly between two lines is byte for byte a smaller model. `--grid` catches it, and so does a receiver over the lost part.
It is not required: see [the decision](../input-labels.md).

**Test.** `test_shots_that_no_header_counts_are_counted_by_the_user` in `tests/e2e/test_segy_inputs.py`; `whole line` and `whole trace` in `test_kestrel_inputs.py`.
