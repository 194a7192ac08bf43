# A skewed stretch holds a leaver, and cutting one stalled the job

Found by an independent tester of the compute path. A check of the promises found the late batches.

**How it showed.**
1. A loop that works for 5 s at the top of a long iteration stalled for as long whenever a resize cut a stretch short.
2. When supersteps grew from milliseconds to 20 s, a leaver went after 118 s, and the job rolled back.
3. When the cores only got crowded, a batch of supersteps lasted 4 or 5 s.

**Causes.**
1. The coordinator forgot the decisions that it had made ahead, so the loop's body ran again from its top.
2. A wavefront takes its first cells up to 48 supersteps ahead, in place, and all others must follow before there is a boundary. Once begun, it could not be stopped.
3. A stretch was cut only at three times its planned length.

**Fix.**
1. The coordinator keeps them for the next stretch.
2. A wavefront can now stop before any superstep, so a stretch is cut at the last that some box has entered. The first boxes of each superstep are timed, and the wavefront stops by itself once those so far look like taking over 10 s. That leaver now goes after 85 s, with no rollback.
3. A stretch is also cut once it has outlasted the stall budget.

**Cost.** A node that stops for nothing idles until the cut, for up to the stall budget. That takes two supersteps in which every box so far has lost its core. The speed of skewing was not measured again.

**Wrong guess.** At first only a wavefront that had stopped by itself told how far it had come. A node that was just waiting for its neighbour then still claimed the whole diamond.

**Tests.** `test_a_stretch_that_is_cut_does_not_replay_the_loop` in `tests/e2e/test_skewing.py`; `Sweeps.WhoseSuperstepsHaveGrownLongCanBeEndedSoon` and the two after it; and timed ones in `tests/known/test_holdups.py`.

**Still open.** If only some cells become slow, or the cores slow down after the first wavefront, the supersteps have been entered before anything shows. The leaver is then held as before, and a batch is late in proportion.
No look at the first boxes can foresee that. To go back instead needs a copy of the state at every stretch, and that is the traffic to memory which skewing exists to save. `BELLOWS_SKEW=off` avoids it.
`test_a_leaver_goes_in_a_skewed_stretch_that_has_grown_long[512]` is expected to fail.
