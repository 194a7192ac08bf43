# The depth of the sea floor turned a map over

Found by an independent tester of programs' habits.

**How it showed.** A horizontal field `v(j, i)` that listed the floor's depth or the ground's height in `coordinates` came in mirrored or transposed.

**Cause.** [An earlier fix](a-count-hid-a-falling-latitude.md) followed any depth along an axis with an unknown name, unless a latitude or longitude was listed too.

**Fix.** Such a depth counts only if the axis is labelled or named as vertical, or the depth has three dimensions.

**Cost.** A section whose vertical axis has a name like `row` is loaded as it lies, though its listed `depth(row, column)` falls. Nothing tells it from a map. Name the axis `z`.

**Test.** `test_nor_does_it_if_nothing_else_is_listed`, in `tests/e2e/test_followed_labels.py`.
