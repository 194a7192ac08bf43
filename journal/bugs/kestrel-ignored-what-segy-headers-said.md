# Kestrel ignored what SEG-Y headers said

**How it showed.** Kestrel took feet and degrees for metres, a delayed trace for one that begins at zero, and a dead trace for data. It ignored weighting factors, and a trace's own interval or length.
It laid a model on its grid though the traces' CDP X and Y showed another spacing, or the axes mirrored or swapped. With a `--duration` longer than the traces, it took the rest for silence.
Each gave an inversion of something else, and no complaint. Found by a reading of the code.

**Cause.** It read only the fields that it uses.

**Fix.** Each is refused when the job is created, with what to do about it. A field that is zero counts as unset.

**Still open.** A model's own sample interval is not compared with `--spacing`. Writers put metres, millimetres or a mere default there, so a check would refuse sound files, such as those of segyio's `from_array`.

**Cost.** Such files have to be converted first.

**Test.** `test_a_bad_file_is_refused_before_there_is_a_job` and `test_a_shot_may_not_outlast_its_traces`. `test_a_model_whose_samples_are_not_a_cell_apart_is_refused` is expected to fail.
