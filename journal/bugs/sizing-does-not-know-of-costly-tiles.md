# Before a job exists, the estimate for one leaver is too low if costs are skewed

**How it showed.** In the simulator, once [small drains moved the kept cut](../drains-by-repair.md). To release one node of 32 takes 10.9 s with even costs, and 18.6 s with skewed ones. `bellows estimate` without a job says 12.5 s for both.

**Cause.** A survivor that takes a costly tile runs up a debt, and pays it in instalments. Sizing is told nothing of costs. Both releases used to wait longer still for a whole new save, which hid the difference.

**Still open.** No one figure is within a quarter of both times. The estimate of a running job knows the costs, and is within a quarter. So are those for deep shrinks, which are the ones that come near a deadline.

**Test.** `Estimate.SoItIsForOneLeaver`, in `tests/scale/estimate_test.cpp`, which is expected to fail for skewed costs.
