# A SEG-Y file that was cut between two traces passed as a smaller one

**How it showed.** Kestrel took shots that ended after a trace, or a model that ended after a line, and inverted what was left.

**Cause.** It counted the traces by the file's size alone.

**Fix.** A file is refused if it has fewer traces than its binary header gives for one ensemble. segyio, and so `models.py`, puts the whole file's count there, which fits for up to 32,767 traces.

If the header gives only a shot's count, or none, shots are refused when the last one is shorter, and either has just the first receivers of the one before, or follows several of one size.

**Still open.** A file with no full count that is cut exactly between two shots, or two lines of a model, is byte for byte what the same writer gives for a smaller survey. No reader can refuse the one and accept the other.
The same holds for a cut inside a shot if the shots are irregular. `--grid` catches it for a model, and Kestrel prints the number of shots.

**Test.** `whole line` and `whole trace` in `tests/e2e/test_kestrel_inputs.py`, and `test_shots_that_are_cut_are_refused...`, whose case of a whole shot is expected to fail.

**Cost.** A few traces that were picked out of a larger file need that number corrected in their header. So does a whole file whose last shot only seems cut: the message gives the number.
