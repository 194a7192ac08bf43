# A read beyond the halo that is made only now and then was not caught

**How it showed.** A filter ran in one superstep of a hundred, and read a corner that its phase had not declared. No spot check fell on it, and the job finished with a wrong answer.

**Cause.** Spot checks sample, and a kernel's reads go through bare pointers.

**Fix.** The undeclared corners of real tiles hold a signalling NaN with a payload of its own. A kernel that computes with one raises the processor's flag for invalid operations, which takes a few
nanoseconds to read after each run. The results are then searched for the payload, or if a comparison has swallowed it, the kernel is spot-checked at once.

Integers have no NaN, and a program that traps invalid operations would crash on one in a margin that it only passes over. So there the corners are always delivered, as if they had been declared. The read is then no mistake:
it gives the cell that a code on one array would see. A fixed value in those corners had been weighed before, but every node would compute the same wrong number from it.

**What remains.** A rare read is still missed if it goes *deeper* than the halo, where it lands on a real cell of the next row.
No value can mark those places, so the address itself would have to be checked. Pages cannot be protected, as halo and cells share them, and a processor has four watchpoints. Fortran takes its strides from its bounds, so rows can have no gaps.
That leaves a check of every access, or a second run of every kernel, which at least doubles a job's time. With every access checked, the heat example took 2.9 s against 0.46 s. Both can be had on request: `-DBELLOWS_CHECK_BOUNDS=1` or `-fcheck=bounds`, and check mode.

**Test.** `SpotChecks.CatchACornerThatIsReadInOneSuperstep...`, and `rare-corner` in `tests/e2e/test_slips.py`. `test_a_corner_that_can_hold_no_nan_has_its_true_cell` has integers and traps, and `test_check_mode_finds_a_stray_access_in_a_single_superstep` the deeper read.

**Cost.** About 0.2 microseconds a run: 18% for heat in tiles of 16 x 16 cells. With default tiles, heat, flow and Kestrel showed no difference above the noise, of a tenth, in five runs each.

A tile whose corners are delivered has 26 neighbours in three dimensions, in place of 6. A 7-point stencil on 192³ cells with a constant mask, run alone on a busy machine, took 2.49 to 2.58 s without corners and 2.64 to 2.89 s with them in tiles of 16³, and 1.87 to 2.05 s against 1.93 to 2.04 s in tiles of 64³. The cost of the further messages between nodes was not measured. Kestrel has no such field.

**The deeper read is closed as a limit:** [line 2 of the contract](../../docs/limits.md#2-a-kernel-keeps-to-its-declared-cells-keeps-no-state-and-leaves-no-stray-bytes-in-padding).
