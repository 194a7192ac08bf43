# On links that halos fill, a grow stalls a superstep for over 2 s

**How it showed.** Four nodes on links of 3 Mbit/s were granted six more. One superstep of the grow took about 3 s longer than at rest, with no fault, no deadline and idle processors.

**Cause.** The owners' links carry seeds, and the faces that are forwarded to shadows, beside the halos. At the worst each of the two came to more than the halos themselves.

**Still open.** Seeds are now bounded: an owner counts what it has sent in each superstep, and holds them back once that would stall it. The longest stall fell from 2.6-3.5 s to 2.0 and 2.3 s, on a crowded machine.
What is left is the forwarded faces, which grow to 1.6 times the halos while many newcomers are half seeded. A shadow that goes without them falls behind, so they cannot be held back.
It would take fewer newcomers at a time, or new owners whose tiles lie closer together. The cost is time alone. Granting a few nodes at a time should lessen it.

**Test.** `test_a_grow_leaves_the_halos_their_links`, in `tests/known/test_stalls.py`, which is expected to fail. `tests/unit/protocol/allowance_test.cpp` has the bound on seeds.

**Cost.** That grow takes about twice as long as its 52 s before.
