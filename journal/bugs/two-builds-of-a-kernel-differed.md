# A kernel's plain and AVX2 builds gave different sums

**How it showed.** A kernel with `omp simd reduction`, in a job made with `--portable-math`, gave an answer that depended on which
tiles were on the node without AVX2.

**Cause.** Each node chose a build by its own processor. OpenMP lets the compiler add in vector lanes, and the builds have two and
four. The sign of a NaN can differ between them too.

**Fix.** A source file that is compiled with OpenMP has only the plain build. Elsewhere the job fixes the choice, along with that
of the maths library: `--portable-math` means the plain build on every node, and the door compares it.

**Still open.** A function marked `BELLOWS_VECTORISED` is chosen by the processor as the program is loaded, before the runtime can have a say. With `-fopenmp-simd`, which sets no macro, its two builds can add differently.
g++ does not let that option be turned off for one function, and refusing older processors to all such programs would undo `--portable-math` for Kestrel. Only [the probe](door-never-compared-a-result.md)
and the audits compare the two. `test_portable_math_picks_the_plain_build_of_a_marked_function` is expected to fail.

**Test.** `test_sums_in_vector_lanes_do_not_depend_on_the_processor`, in `tests/e2e/test_one_computation.py`.

**Cost.** Kernels compiled with `-fopenmp` lose AVX2 unless the user adds `-mavx2`, and so do kernels under `--portable-math`.
