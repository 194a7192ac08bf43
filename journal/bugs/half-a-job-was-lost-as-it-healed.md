# Half of a job was counted as lost just as its links healed

**How it showed.** In the simulator a partition split eight nodes four and four. The coordinator rightly waited for the other half, which had the only copies of some tiles.
When the links healed, three of them were evicted within 20 ms, and the save was lost.

**Cause.** The first node to answer gave the coordinator a majority, and with a majority it waits for nobody. Only without one did it allow for links that heal one by one.

**Fix.** After any such wait, those who are still silent get a whole failure timeout, majority or not.

**Test.** `LastCopy.HalfOfAJobIsNotLostAsItsLinksHealOneByOne`.

**Cost.** If they really are dead, that recovery begins one failure timeout later.
