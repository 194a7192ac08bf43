# Stalls after losses and releases

Two stalls were reported from runs of several hundred real processes. A superstep took 33 to 45 s after a power cut in a drain, and one
stalled 5.3 s when released machines were switched off at once. We could repeat neither in full. The first is at least mostly the failure
timeout and the recovery: we measured 24 to 28 s, of which 11 to 12 s are the wait for the verdict. For the second, a leaver now leaves the
barrier before it is reported released. Both changes below come from reading the code, and no run has shown that they cure what was reported.

## A power cut in a drain

480 nodes ran on one busy machine, with links of 3.4 to 4.5 Mbit/s and supersteps of 4.3 s, paced by sleeps. 192 were asked back, and 2 s later one
that was to stay lost its link and was killed. Each row is one run, before the changes, in seconds.

| Cores | Between two ends of supersteps | Until the verdict | Taking stock | Restoring | The superstep itself | Release |
|---|---|---|---|---|---|---|
| 32 | 26.8 | 11.2 | 0.2 | 4.9 | 7.2 | 66 |
| 32, all busy | 27.1 | about 11 | 0.3 | 4.9 | 8.1 | 63 |
| 10, all busy | about 24 | about 11 | 0.2 | 1.6 | about 7 | 63 |
| 4, all busy | 28.3 | about 12 | 0.4 | 3.5 | 10.0 | 85 |

The rest is the part of a superstep that had passed before the cut. That superstep is longer than 4.3 s because a recovery gives leavers' tiles
to survivors that hold a copy. In a profile the recovery used 7 cores, as did the job at rest. About half was in the kernel, and no function of
ours had over 2%. Restoring is probably slow because the news shares those thin links with the faces of nodes that have heard it already.

One thing did grow with the job. If stock had not been taken in 1 s, the coordinator dialled and pinged every node that had yet to report,
and looked over all of them again for each answer. On cores so busy that this happens, hundreds of handshakes on one link make the
reports later still. It then asked only those whose parent had reported, and has since [stopped asking](fewer-ideas.md). None of our runs was slow enough to set this off.

## Machines that are switched off

The event is written before the news goes down the tree. So a released node's parent still waited for its tally, for as long as the news
took, and news can be behind faces. With 160 to 400 nodes switched off at their events, neither real processes nor the simulator showed
a stall, because the news came within a superstep.

Now a drained leaver first becomes a member that does not work, and is reported when a whole tally has come from the tree without it.
That costs a second write to the ledger, and one trip down and up the tree. Near its deadline, or while the job is exposed, it goes at once.
Every node also drops its connections to a released one: in one run they had logged 2,000 timeouts, though none held anything up.

A released node still sends heartbeats until its dismissal comes, which is a few hundred bytes a second.

## Both together, as a scenario

`power-cut` has both faults, on 8 cores. In three runs each, the superstep after the cut ended after 21 to 24 s and the release took 56 to 63 s, in this version and in the first alike.
No superstep waited for a machine that had been switched off. But the one in which the drain's save ran stalled for 2.4 to 5.5 s, against the first version's 1.4 to 2.3.
With no floor for the bulk lane, two runs stalled for 1.5 and 1.7 s, and released in 64 and 65 s. So the floor is most of the difference, on links of 4.5 Mbit/s. We kept it,
since without it saves starve where halos fill the links. A floor that gave way when supersteps ran late has not been tried.
