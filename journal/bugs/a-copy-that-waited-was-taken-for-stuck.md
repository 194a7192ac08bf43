# A copy that waited its turn was taken for stuck

**How it showed.** In a stream of reclaims, a leaver that had given up its tiles after 13 s stayed until its deadline at 30 s, and left the job exposed. A record that was a few bytes longer was enough to bring that about.

**Cause.** A copy was moving for the sake of a leaver that had gone, and had to come from a later one, whose link was still its seeds'. The clock for stuck copies looked only at the first leaver. It ran out, all moves of that save were given up, and three leavers had to wait for a new one.

**Fix.** A copy's clock starts once its source's tiles have gone too.

**Test.** `Streams.TheJobComputesAndSavesWhileEveryLeaverGoesInTime/1` showed it.
