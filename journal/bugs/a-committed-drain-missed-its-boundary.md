# A committed drain missed its boundary

**Found by** a developer, in the histories of a stream of reclaims.

**How it showed.** A drain was committed 24 s after the notice, 0.1 s before a superstep ended. The switch came a superstep later, and the leaver was killed with its tiles at 30 s. Once that took seven leavers together.

**Causes.** A shadow is checked at the end of a superstep, so that is when drains commit.

- The boundary then waited 0.12 s for all to hear of it. On full links that takes 0.2 s in the median, and up to 8 s. The rule for standing still knew only drains that had yet to commit.
- A switch, and any further commit, needed a tally by the *latest* tree, from nodes that knew the *latest* plan. Each notice renews both, so one commit missed three boundaries.

**Fix.** The boundary waits for the news as long as the stall budget allows. It waits longer, with a warning, if the next would be too late for a leaver. And a switch needs only the commit's own tree and layout.

**Cost.** A superstep in which a drain commits can be up to 1.7 s longer. Supersteps that are shorter than the stall budget do not wait.

**Test.** `Stream.OnTightLinksWithSlowNewsNobodyIsKilled`.
