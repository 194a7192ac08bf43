# A SEG-Y model that has lost whole lines could pass for a smaller one

**How it showed.** Found by a review of Kestrel's manual. A model's file is cut just at the end of a line, and its binary header does not count the traces. Kestrel inverted a grid that is shorter in y. A cut anywhere else is refused, and so is this one if `--grid` is given, or a source or receiver lies in the lost part.

**Cause.** Before revision 2, SEG-Y has no count of a file's traces.

**Fix.** The cut file equals a whole, smaller model byte for byte, as the test asserts. So both are refused until `--grid` says what the model should be, as shots without a count need `--shots`.

That was put off at first, since it refuses valid files of revisions 0 and 1. But the refusal costs one option, and the mistake a whole inversion. Files from segyio have a count, though only its low 16 bits:
one that has lost whole lines, and just a multiple of 65,536 traces, still equals a sound file.

**That fix was undone.** An independent tester of the connectors showed that it refused the sound files of most writers, and its message gave the very `--grid` that would pass a cut one.
An input that equals a sound one is a limit, which the manual states. A count that is there is still held against the file, and so is `--grid`.

**Test.** `test_a_model_with_no_count_of_its_traces_is_read_and_held_to_a_given_grid`, and the case `uncounted, from zero` in `test_segy_inputs.py`.
