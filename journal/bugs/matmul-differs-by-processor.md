# Fortran's MATMUL gave other bits on another make of processor

**How it showed.** A job was suspended on AMD nodes and resumed on nodes that were made to look like Intel's. It finished with
another digest, and no warning.

**Cause.** libgfortran has several builds of MATMUL, which round differently, and picks one by the processor. Nothing can steer
that choice, and the door did not know of it.

**Fix.** If the program or one of its libraries calls MATMUL on reals, or has it linked in, the kind of processor is part of the
computation, as it already was for OpenBLAS. A node of another kind is refused, and told why.

**Test.** `test_matmul_gets_only_processors_of_one_kind`, in `tests/e2e/test_one_computation.py`.

**Cost.** Such a job cannot use a mix of AMD and Intel nodes, or of vector widths.
