# A store that was almost full, or slow for all, got healthy nodes retired

**How it showed.** With one page free on the job's disk, a healthy node was named sick within seconds. And on a store that was equally slow for everybody,
the working nodes were retired as soon as two new nodes joined.

**Cause.** When a node's write fails or hangs, every node writes a small file, and one that fails alone is blamed. On an almost full disk only the first file fits.
On a slow store the small file waits behind the node's own part, but a newcomer has no part.

**Fix.** Lack of room convicts nobody. A hang convicts only if it has lasted twice as long as any call that has lately returned elsewhere. If other nodes
are in trouble too, some node must also have got a real part written meanwhile. That was not enough, since a newcomer may write its part of a snapshot at once.
So a node whose own part is still getting through, however slowly, is not said to hang until that call has lasted five minutes.

**Test.** `Checkpoints.NobodyIsBlamedForFindingNoRoom` and `Checkpoints.NobodyIsBlamedForAStoreThatIsSlowForAllWhoWrite`, and
`test_an_idle_newcomer_is_no_witness_against_a_part_that_crawls` in `tests/faults/test_sickness.py`.

**Cost.** A node that alone has no room is not retired; others write its parts. After a slow spell, a hung mount is named later. So is one that only crawls. Headway is seen field by field, so one huge field, or a long sync, still looks like a hang. `TrialReport` has new fields.
