# While the job waited for silent nodes, a healthy one was said not to keep up

**How it showed.** Found by a developer who read the story of a scripted partition. Four nodes of six were silent, and a fifth was asked back. Every 21 s its drain was aborted, since "node n0 cannot keep up with its share", and begun again.

**Cause.** A receiver counts as stuck if it has not gained on the owners for some supersteps' time. That clock ran while no superstep could end.

**Fix.** It stands while a working node is suspected.

**Test.** `ShortNotices.NoReceiverIsBlamedWhileTheJobWaitsForSilentNodes`.

**Cost.** A receiver that really is stuck is found later, by as long as such a suspicion lasts.
