# A count of the cells hid a falling latitude, and depths of two dimensions were passed over

**How it showed.** A field came in mirrored if `y` held 0, 1, 2 and so on beside a listed `lat` that fell, or if a listed `depth(z, x)` fell. Found from two leads of an independent tester of labelled inputs.

**Cause.** Any coordinate variable ended the search. And only horizontal coordinates of just two dimensions were looked at.

**Fix.** A coordinate variable that only counts, and has no unit, gives way to listed coordinates that are straight and agree. Depths and heights of two or more dimensions are treated as latitudes are. Along an axis that has horizontal coordinates, a depth is taken for a floor's.

**Cost.** Terrain-following depths that fall are refused until their axis has a coordinate variable.

**Tests.** `test_a_count_of_the_cells_does_not_hide_that_latitudes_fall` and the two after it, in `tests/e2e/test_followed_labels.py`.
