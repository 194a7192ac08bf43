# A costly tile made its leaver late

**Found by** a developer, in a stream of reclaims.

**How it showed.** A leaver had a tile of 2.1 s, in supersteps of 4.2 s. Its seeds had all come after 8 to 13 s, but the drain committed only by standing still, after 26 s or too late.

**Causes.**

- The tile's taker gave 35 to 40 cheap tiles away in the same resize as the leaver's other tiles. Those were slower than the leaver's own, and the second round began for the deadline before they had gone.
- The taker then needed 6 s a superstep. But its *settled* load left out what it was giving away, so no boundary waited beyond 5.8 s. Its shadow stayed 1.2 s behind for ever.

**Fix.** A drain has two rounds only if the notice has time for both. Otherwise it moves only the leavers' tiles, and balancing makes the room.
While a node has a leaver's shadow, its settled load counts all that it owns. Such releases now take 12 to 19 s.

**What failed.** Making the room in a resize of its own, with the second round kept, still killed a leaver in the first minute. We had not yet seen the second cause.

**Cost.** Supersteps take 6 to 7 s until the room has been made, which is 15 to 25 s.

**Test.** `Stream.OnTightLinksWithSlowNewsNobodyIsKilled`.
