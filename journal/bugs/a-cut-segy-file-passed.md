# A SEG-Y file that was cut between two traces passed as a smaller one

**How it showed.** Kestrel took shots that ended after a trace, or a model that ended after a line, and inverted what was left.

**Cause.** It counted the traces by the file's size alone.

**Fix.** A file is refused if it has fewer traces than its binary header gives for one ensemble. segyio, and so `models.py`, puts the whole file's count there, which fits for up to 32,767 traces.

**Still open.** If the header has only a shot's count, or none, the cut file is byte for byte a valid smaller one. Shots may differ in their number of traces, so a remainder proves nothing. `--grid` catches it for a model.

**Test.** `whole line` and `whole trace` in `tests/e2e/test_kestrel_inputs.py`. `test_shots_that_are_cut_after_a_trace...` is expected to fail.

**Cost.** A few traces that were picked out of a larger file need that number corrected in their header.
