# A recovery did not ask leavers that had just left the tree

**How it showed.** In one of 100,000 fresh seeds, three nodes crashed within 1.5 s of a drain's save. The job went back to a checkpoint, though five leavers that were still members had the missing tiles.

**Cause.** A leaver stops being a working member shortly before it is reported released. After a loss it stays for the repair, but a recovery takes stock only of working members. The rule that kept it had no counterpart that used it.

**Fix.** A recovery that lacks a tile of a save that is not on disk puts such leavers back to work, as it does other holders.

**Test.** Seed 604003959 in `tests/sim/regressions-other-mixes.txt`.
