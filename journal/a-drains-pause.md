# The pause in a drain

A deep reclaim ran far below the rate of its lanes, and we had put that down to the cost of a byte. Most of it was a pause: nothing crossed while the survivors touched fresh memory for the drain's save.
That room is now made while the seeds cross, and only for the tiles that a node pins. This still stands.

All figures are from four cores of a busy virtual machine with Zen 5, with real compute and encryption. The jobs were stopped early, so their results were not compared. Each tile was checked by its hash.

## Where the time went

Five nodes of 512 MiB and one thread became two. The seeds had crossed after 3 s, the commit came at 12.6 s, and the last leaver went at 15 s. In a profile, making room took 14.7 core-seconds and all lanes
together 6.4, of which fresh pages were 1.9 and the cipher 2.0. A fresh GB cost 1 to 5 core-seconds there.

| Seconds for that release, run in turn | | | |
|---|---|---|---|
| Room once the seeds have come, for pins and for kept copies | 16.2 | 15.6 | 9.9 |
| Room from the start on idle cores, for pins alone (`0f9c5028`) | 10.3 | 7.3 | 9.7 |

The two changes were not timed apart, and the builds differed in a few other commits. With no idle core a pause of about 4 s remains.

## The cost of a byte

Two nodes of 512 MiB saved back to back, so that their memory was warm. The limit is `bulk-limit 2`, which has no protocol, no halos and no copy for a pin.

| Core-seconds for a GB, both ends, all threads but the kernels' | Bellows | Plain TLS streams |
|---|---|---|
| OpenSSL 3.0 | 1.62, in one run | 1.16-1.43 |
| OpenSSL 3.6.5 | 1.05-1.19 | 0.88-0.95 |
| with chunks decrypted into their place, and buffers kept (`7ea15826`) | 1.09-1.32 | |
| and in batches of 256 KiB | 1.06-1.28 | |

We had expected the last two to gain 5 to 10%. If they do, noise hides it, so they were taken out. With 3.6 the lanes take 0.8, the protocol's thread 0.17, the pin 0.1 and the check 0.07.
The cores that [the manual](../docs/sizing.md#what-a-node-can-carry) gives for 25 and 100 Gbit/s are projected from these figures.

## What the reclaim needs

In the simulator, 50 of 64 nodes with their full shares go in 74 s at 25 Gbit/s, 87 s at 21, 98 s at 19 and 108 s at 17. With a crash after 30 s they go only at the deadline, at all four rates.
