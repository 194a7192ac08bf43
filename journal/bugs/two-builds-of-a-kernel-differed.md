# A kernel's plain and AVX2 builds gave different sums

**How it showed.** A kernel with `omp simd reduction`, in a job made with `--portable-math`, gave an answer that depended on which
tiles were on the node without AVX2.

**Cause.** Each node chose a build by its own processor. OpenMP lets the compiler add in vector lanes, and the builds have two and
four. The sign of a NaN can differ between them too.

**Fix.** A source file that is compiled with OpenMP has only the plain build. Elsewhere the job fixes the choice, along with that
of the maths library: `--portable-math` means the plain build on every node, and the door compares it.

A function marked `BELLOWS_VECTORISED` is chosen as the program is loaded, by code of the compiler's that asks libgcc what the processor has.
Programs are now linked so that the question passes through Bellows, which hides AVX2 if the job does without it. That cannot reach a shared library, or a program that is linked with flags of its own.
For those the door compares what they really chose, and refuses a node that would choose otherwise.

**Test.** `test_sums_in_vector_lanes_do_not_depend_on_the_processor`, `test_portable_math_picks_the_plain_build_of_a_marked_function` and `test_a_library_that_picks_its_own_build...`, in `tests/e2e/test_one_computation.py`.

**Cost.** Kernels compiled with `-fopenmp` lose AVX2 unless the user adds `-mavx2`, and so do all kernels and marked functions under `--portable-math`, Kestrel's among them.
Even with that option, a library of the user's that picks its own build gets only nodes that all have AVX2, or all lack it.
