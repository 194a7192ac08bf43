# An iteration's results blocked a recovery or a handover

Found by an independent tester of frames, multigrid and particles.

**How it showed.** Five nodes had links of 100 Mbit/s, and an iteration had gathered 38 MiB of sums. A crash of the coordinator then stopped the job for 30 s, where 6 are promised. Releasing it stalled the job for 10 s. At 50 Mbit/s both took two minutes, and the release cost a healthy node.

**Cause.** Each holder of the first tile enclosed all the results in its report, and `Relay` queued that again at every heartbeat. Pings waited behind the copies. A handover enclosed each chain of results whole, though they share all but their ends, and sent them while nobody stepped the job.

**Fix.**

- `Post` sends any control message of over 64 KiB in fragments, with 256 KiB on their way. Each is a sign of life, and pings pass between them.
- An order, tally or report of over 2 KiB is repeated once in a failure timeout, and the heartbeats between are bare. Reports do not queue behind a long message: the newest waits in the relay.
- Reports only name the results. A coordinator that lacks those of the save fetches them, once, from one holder.
- A coordinator sends the results ahead to its successor while the job steps, and names it when few are left.
- The same mistake elsewhere: a keeper asked for the results again after each failure timeout, and was sent them again.

**Cost.** A long message needs an ack for each 128 KiB. A coordinator's release takes longer by one crossing of the results. A crashed coordinator's successor still needs that one crossing, unless it holds the first tile: 3.3 s in the scene above, and 15 ms on 25 Gbit/s.
In one run, after tiles had been balanced, the first superstep also came only after the save was repaired, which took as long as a second crossing.

**A wrong guess.** To have the successor fetch the results after the handover would have been simpler, and a stall of 3.3 s.

**Tests.** `tests/e2e/test_thin_links.py`, the scripts `ThinLinks`, `tests/known/test_holdups.py`, and `Post.SendsALongControlMessageALittleAtATimeAndInOrder`.
