# The estimate of a release can be a third too long

**How it showed.** With no fault, on links of 16 or 40 Mbit/s, `release` gave estimates of 8.7, 11.7 and 21.3 s, and the nodes were released after 6.6, 9.2 and 16.0 s.
The promise is 25%. Some thirty other releases of the scene `estimates` kept it, and none of those took more than a tenth longer than its estimate.

**Cause.** Not known. In all three, two nodes left and one of them was the coordinator. The first two were only a superstep or two out.

**Still open.** No fix was tried. The error is on the safe side: at worst it brings a needless warning that a deadline cannot be met.

**Test.** `test_a_release_takes_as_long_as_its_estimate` in `tests/known/test_rounds.py`, which is expected to fail at times.
