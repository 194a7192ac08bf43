# Both copies of a tile could be in one rack, or on one host, unannounced

**How it showed.** In three ways, and each time the loss of one rack or host took the job back to its start. A drain's save was reported with 29 of 100 tiles
in one rack. With racks of three and two nodes, racks were ignored. And after a grow from one host to two, the save stayed on the first while `exposed` was false.

**Cause.** A leaver's copy stood in for the keeper's if it was on another *host*. Racks were used only if no keeper got 15% more than its share.
And nothing compared the last save with the layout in force.

**Fix.** One measure of how far apart two copies are: node, host, rack, or further. A leaver stands in only if it is as far away as the keeper.
Each layout records the least such distance, and when it grows, a save follows at once and `status` says `exposed` until then.
Copies cross racks if that gives no keeper more than 4.5 shares, and its memory holds them. Otherwise the job warns, since it cannot then outlive its largest rack.

**Test.** `Spread` in `tests/scripted/copies_test.cpp`, `Keepers.AreInAnotherRackThoughRacksDifferInSize`, and `InterimHolder`.

**Cost.** With uneven racks a save takes as much longer as the small rack has more to keep: 1.5 times for three nodes and two. A drain within racks reports its save a little later.
Layouts have a new field.
