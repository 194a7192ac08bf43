# A drain waited for a newcomer that crawled or hung

**How it showed.** Found by a test of the core. One node came, on a link of 1 Mbit/s, and one was asked back. The others could have taken its tiles in 4 s. It stayed for 118 s, and the job then rolled back.
With a short notice, a spare that hung did the same, and also kept a coordinator that was leaving from handing over.

**Cause.** A newcomer was found slow only by comparison with other receivers, and there were none. And no coordinator handed over while any node was under suspicion.

**Fix.** After an eighth of the notice, a drain does without newcomers that are silent, or that at their rate would leave less than a third of it, if it should be far quicker without them.
A newcomer under suspicion does not hold up a handover, and is not chosen as successor once it is found silent.

**Test.** `Releases.ADrainDoesWithoutItsOnlyReceiverIfThatCrawls` and `OrIfThatHangs`.

**Cost.** If the slow link is the leaver's own, the seeds that have crossed are sent again, once.
