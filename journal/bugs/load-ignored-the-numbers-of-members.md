# `load` ignored the numbers of a file's members

**Found by** an independent tester of the clients.

**How it showed.** A NetCDF file had `member = 2, 1, 0`, as `xarray.concat` leaves it for files in that order. Member 0 got member 2's cells, and the job ended with exit code 0. In a file that counted from 1, `load(member=1)` gave the one that the file calls 2.

**Cause.** The axis of members is taken out before the others' labels are read, so its coordinates were never looked at.

**Fix.** Members are taken in the rising order of their numbers. Choosing one is refused if its number and its rank differ, since the user may mean either. So are numbers that are missing or repeated.

**The first fix was wrong too,** as a second tester showed. It sorted by the axis's first scale, which in plain HDF5 may be a viscosity. Only the one named `member` counts now. Names are still taken in the file's order, digits among them, since the reader has no text variables.

**Test.** `tests/e2e/test_member_numbers.py`.
