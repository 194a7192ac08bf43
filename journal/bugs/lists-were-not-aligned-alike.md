# A library's sum over a tile list gave other bits in every run

**How it showed.** A test that tried to break the fixes for programs summed a list with Eigen, built for AVX2. Four short runs gave three digests and one failure, and longer jobs were stopped as impure. The same sum over a field was exact.

**Cause.** Such a sum takes single numbers until it reaches a multiple of 32 bytes, so its order depends on the address. Fields began on a cache line, but lists lay wherever memory was free.

**Fix.** Lists, arrays of reductions and the globals begin on a cache line too. Programs must be built again. An array that a kernel allocates by itself is its own affair.

**Test.** `tests/unit/grid/alignment_test.cpp`.
