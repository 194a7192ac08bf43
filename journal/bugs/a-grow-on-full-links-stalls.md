# On links that halos fill, a grow stalls a superstep for over 2 s

**How it showed.** Four nodes on links of 3 Mbit/s were granted six more. One superstep of the grow took about 3 s longer than at rest, with no fault, no deadline and idle processors.

**Cause.** As far as we can tell, the stall budget bounds only the wait for newcomers. It does not bound how long the tiles and faces that are sent to them hold up the halos on the same link.

**Still open.** [A bound on seeds](moving-bytes-stalls-supersteps.md) brought the stall down to 2.0 to 2.3 s, but left the forwarded faces unbounded, and was undone. The cost is time alone. Granting a few nodes at a time should lessen it.

**Test.** `test_a_grow_leaves_the_halos_their_links`, in `tests/known/test_stalls.py`, which is expected to fail.
