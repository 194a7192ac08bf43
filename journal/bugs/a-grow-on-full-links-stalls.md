# On links that halos fill, a grow stalls a superstep for over 2 s

**How it showed.** Four nodes on links of 3 Mbit/s were granted six more. Supersteps of 0.8 s took up to 3.6 s, with no fault, no deadline and idle processors. The grow took 61 s.

**Cause.** The owners' links carry seeds, and the faces that are forwarded to shadows, beside the halos. The forwarded faces grow with each seed, to 1.45 times the halos, and alone make supersteps of 2.2 to 2.9 s.
A shadow that goes without them falls behind, so they cannot be held back.

**Still open.** Three bounds were tried on that job, once each, and none was kept.
- Seeds gave up their share of the link as supersteps lengthened. They took it all the same, and the stall was 2.6 s.
- Seeds crossed only early in a long superstep. The stall fell to 2.05 s, but the grow had not ended after 130 s.
- Three newcomers were served at a time. The layouts on the way had more halo, one newcomer could not keep up with its faces, and the stall was 2.9 s.

With weighted shares and [looks](../neighbours.md) the stall was 3.1 s, in one run.

It would take a planner that counts the faces which each link has to forward. The cost is time alone.

**Test.** `test_a_grow_leaves_the_halos_their_links`, in `tests/known/test_stalls.py`, which is expected to fail.
