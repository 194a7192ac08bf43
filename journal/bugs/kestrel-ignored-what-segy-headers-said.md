# Kestrel ignored what SEG-Y headers said

**How it showed.** Kestrel took feet and degrees for metres, a delayed trace for one that begins at zero, and a dead trace for data. It ignored weighting factors, and a trace's own interval or length.
It laid a model on its grid though the traces' CDP X and Y showed another spacing, or the axes mirrored or swapped. With a `--duration` longer than the traces, it took the rest for silence.
Each gave an inversion of something else, and no complaint. Found by a reading of the code.

**Cause.** It read only the fields that it uses.

**Fix.** At first each was refused, except a model's sample interval, since writers put metres, millimetres or a mere default there.
Now feet, weights, dead traces, early samples and the traces' positions are honoured. The interval must match the spacing in one of its readings, and
the user is asked for a spacing that the file does not give. See [the decision](../input-labels.md).

**Test.** `tests/e2e/test_segy_inputs.py`; `test_a_model_whose_samples_are_not_a_cell_apart_is_refused` and `test_a_shot_may_not_outlast_its_traces` in `test_kestrel_inputs.py`.
