# Moving copies held up the next save

**Found by** a developer, in a stream of reclaims, from a log of each cut's missing copies.

**How it showed.** Saves that take 35 s came up to 150 s apart, and a crash undid 115 s of work.

**Causes.**

- No save begins while the kept cut is open, and that stayed open until no node awaited any copy of it. In a stream some leaver's copy is always on the move, so it stayed open for up to a minute with two copies of every tile.
- A node keeps its whole link for a leaver's urgent transfer. But a leaver holds its copies of the next cut back until its seeds have gone. So a keeper's link stood idle for 12 to 18 s, and the save was given up for a later leaver.

**Fix.** A kept cut whose copies are moving is closed once each tile has two that lie apart. And no link is kept for a copy of the next cut while its leaver still has tiles.

**Test.** `Stream.OnTightLinksWithSlowNewsNobodyIsKilled` bounds the time between saves. Neither cause has a test of its own.
