# A network that lost only large packets stopped saves and releases

**How it showed.** One machine's `--bulk-listen` network had a wrong MTU. Every request got through, and no tile did. There was no save, nobody was named, and a healthy leaver was held.

**Cause.** Chunks of tiles have connections of their own. When one broke the tile was asked for again, without counting.

**Fix.** A node whose chunks from one peer are lost again and again for a failure timeout, with none coming in between, reports that link as it would any other, and one end leaves the job.
So it does if a granted chunk has not come for a minute. The end that goes is the one with trouble on more links, or else the one that is not seen to work with others. That may be the coordinator.

**Test.** `LostChunks` in `tests/scripted/copies_test.cpp`, and `bellows-sim --stuck-copies`.

**Cost.** While only one link of the faulty machine is in use, nothing tells its two ends apart, and the healthy one may go first. It rejoins, unless it was the coordinator. A suspicion has a new field.
