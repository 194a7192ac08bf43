# A dump hid that the loop heeded a library's state

**Who found it.** An independent tester of the known leads.

**How it showed.** A loop decided by state that is not frozen, as a system library's is, and also wrote a dump with `savetxt` or HDF5. Nothing was refused, so a resume could change the answer. [Only `rand()`](a-dump-hid-the-loops-draws.md) had a rule of its own.

**Cause.** [The witness](../loops-witness.md) writes its drafts into memory, where they have no name. Both libraries ask after the name of a file that they have just made. The copy was told that there was none, and so failed, and a copy that fails gives no verdict.

**Fix.** The copy remembers its last 16 drafts, and answers `stat` for them (`faked_world.cpp`). A name that is opened again without being emptied may be that of the same draft or of the next. It is then forgotten, since a wrong size could convict a correct loop.
At first a copy that asked after such a name gave up. Fortran asks at every `open`, and check mode then stopped a correct loop.

**Cost.** Such an iteration is now really run twice, like any other. The second dump goes to memory.

**Still open** for an iteration that forks, uses the network, waits for a thread of `main()`, or reads back what it has written. A copy could only make up what those give, and to refuse every such loop would stop correct programs. The program's own memory is frozen there too. Keep what the loop decides by in the globals.

**Test.** `test_so_it_is_by_the_witness_if_its_state_is_vouched_for` and `test_a_loop_may_heed_the_size_of_its_draft`, in `tests/e2e/test_loop_state.py`. A vouched variable stands for the library's state. `test_and_beside_a_fork` is expected to fail.
