# If one tile needs most of the notice to cross a link, a release costs a rollback

**How it showed.** In the simulator, a job of one tile had to move over a link that needed 100 to 110 s for it. The leaver went on time, but by [the last resort](a-release-needed-supersteps.md).
With 88 s on the wire the drain ended well.

**Cause.** The job computes on while the seed crosses, so the shadow arrives with 25 s to make up. To stand still in time, the job would have to know when the seed will arrive.
But only whole seeds are reported, so a lone one is always taken to be half way.

**Still open.** Reports would have to count the parts of seeds, and the job would have to stand still for most of a minute.
A rule that stops the job by the seed's size and the link's rate was tried. It never acted: in this job neither the coordinator nor the receiver has a time for the seed until it has arrived.
The deadline is kept and nothing saved is lost. The work since the last save is done again. A smaller `--tile` avoids it.

**Test.** `OpenBugs.AJobOfOneHugeTileMovesWithNoRollback`, which is expected to fail.
