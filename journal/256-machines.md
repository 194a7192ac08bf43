# 200 of 256, on 256 machines

## The question

**Can Kestrel give back 200 of 256 separate machines within 100 s, and put them to work again within 90 s, with real compute and a crash in
mid-move? And is there a stall of over 2 s that the machines' own jitter does not explain?**

At 7a1920bd, `wave` on 256 machines gave 200 back in 82 and 107 s, but with stalls of 8 and 23 s, and the grow back took six minutes.
Saves kept stopping the seeds, and one lagging survivor stopped the whole job. Saves, drains and their pacing have been redesigned since.

One machine cannot answer this. On 32 cores, 256 nodes must sleep through their supersteps. Sleeping kernels all have one speed, and lose
nothing to a transfer on the same core, so no survivor lags. With real compute there is room for 28 nodes and 6 survivors, and
the slowest of 6 is not the slowest of 56. Nor do 22 newcomers fill the job's 16 waves, as 200 do. Fewer machines would hide the same things.

The story is `bench/apart/reclaim.toml`. A second question comes with it: do 256 nodes that read their program from one file server join within 10 s? They took 26.

## The answer

**No: each of those aims was missed.** The digest and the output were those of an undisturbed run on one node, and no saved work was lost. This is one run, at f1a0639d.

| | Aim | 7a1920bd | Now |
|---|---|---|---|
| 256 nodes join (s) | 10 | 26 | **26** |
| 200 go (s) | 100 | 82 and 107 | **115** |
| its stall (s) | 2 | 7.6 and 23 | **14.7** |
| its estimate (s) | within 25% | 30 and 46 | **47** |
| 200 come over 90 s, with a power cut at 48 s: longest wait for work (s) | 90 | 361 | **156** |
| the mean wait (s) | | 294 | 109 |
| its stall (s) | 2 | 8.9 | none |
| The cut machine comes back: wait, and stall (s) | 90 and 2 | | 22 and **3.6** |
| 200 go, with a crash at 20 s (s) | 100 | not run | **129**, and 81 exited late |
| its stall, and its estimate (s) | 2 | | **14.1** and 55 |

The earlier run had four times the state, on links four times as fast, and its supersteps took 5.1 and 18.9 s at rest. These took 7.3 s on 256 nodes and 23.8 s on 55.
So the columns do not show that releases have become slower. The 14.7 s is measured against 25.5 s, the median of only four supersteps on 56. Against the 32 on 55 it is 16.4 s.

Both crashes cost one rollback from memory, of six and four supersteps. The next superstep ended after 32 and 12 s. After each release, every tile had two copies on the survivors.
No healthy node was lost or found slow, and all 455 nodes that were not killed exited with 0.

`check.py --timed` found 150 breaches, of 4 of its 62 promises:

| Promise | Breaches | |
|---|---|---|
| `release_is_in_time`, `leavers_process_ends_in_time` | 65 and 72 | [The second release](bugs/a-crash-makes-a-deep-drain-late.md) |
| `resize_does_not_stall` | 11 | 14.9 and 12.1 s in the releases. The other nine, of 2.1 to 4.2 s, were in rounds of balancing or just after the first release, and eight of them beside a save |
| `recovery_is_prompt` | 2 | 9.0 and 4.0 s, where 3 are promised. Finding the cut machine took 6 s of the first |

## The set-up

- 256 virtual machines with AMD EPYC cores. The 56 that stay have two cores, and 199 have one. The last has eight, and runs etcd, the client, the file server, and a leaver whose link has no cap.
- Kestrel with 12 GiB of noise in 13,448 tiles, which is 48 MiB a node. Links are capped at 54 Mbit/s, for the 7.5 s. Traffic goes through tunnels on the machines' own cores, with an MTU of 60,000.
- A node's own stencil takes a small fraction of a second, so `kestrel --work 1900` adds arithmetic, to about 4 s on a machine by itself. `--pace` would sleep, and hide what this run is to show.
- One thread a node, encryption, default saves and balancing, and no periodic checkpoints. JOB is in the server's memory, and nodes mount it with `sshfs`, with its caches off.
- The state is a quarter of the earlier run's, so that two checkpoints fit on the server, and the reference on one machine.
- The caps were lifted for the last superstep, to hasten the last checkpoint. That took 166 s.

The job took 29 minutes. With the trials of the set-up, the machines were held for 127 core-hours. 32 of those came after the last release: we had guessed that the story needs 65 supersteps, and it needed 40.

## The machines' own jitter

`bench/results/reclaim.txt` has a line for each superstep.

| Superstep | Took (s) | Kernels: median and slowest node (s) | Stolen: from the median and from that slowest (core-s) |
|---|---|---|---|
| At rest on 256 | 5.7-12.7 | 4.7-6.1 and 5.7-9.6 | 0.2-0.6 and 0.2-2.3 |
| At rest on 55 | 20.6-28.7 | 18.7-20.1 and 20.5-28.3 | 0.1-1.3 and 0.1-22 |
| The first release's worst | 40.2 | 30.7 and 38.0 | 1.3 and 9.4 |
| The second's | 37.9 | 30.8 and 36.0 | 1.2 and 3.6 |
| The lone newcomer's | 11.0 | 6.1 and 10.8 | 0.7 and 2.3 |

Outside any request a superstep was up to 5.3 s over the median, so these machines cannot show a stall of 2 s. The lone newcomer's 3.6 s is within that, and ended before it had joined: a save ran then.

**Jitter does not explain the releases' stalls,** since the median node computed for 11 s more than usual. Each followed a superstep of only 8 s. The two together took as long as two ordinary ones,
but [one's wait was charged to the other](bugs/a-standstill-was-charged-the-usual-wait.md). The earlier run had the same pair, of 7 and 42 s, and we had blamed a slow survivor for it.
That is mended, and checked in the simulator. It has not been run on these machines again.

## Where a release's time went

The wire needs 56 s. These are seconds from the first request, by the survivors' traces.

| | |
|---|---|
| 0-42 | Seeds reach the median survivor at 35 Mbit/s of 54 |
| 42-56 | Most links are idle, while the slowest survivors get their seeds. Second copies begin only then |
| 56-108 | Second copies, at 30 to 42 Mbit/s |
| 80-97 | The job stands still, and commits |
| about 83 | Nodes begin the checkpoint that guards the deadline. The server takes about 90 MB/s, so it cannot be done in time |
| 98-105 | The job has switched and saved, but no leaver goes |
| 105-115 | All go |

- **A third of each link is unused.** Four plain TCP streams into one of these machines got 54 Mbit/s. We suspected the MTU, since one packet takes 9 ms, and transfers are paced by delay.
  But on one machine survivors took in about 45 Mbit/s with an MTU of 1,500, and 49 with 60,000. The tunnels' jitter, and the pauses that spare kernels, are the suspects that remain.
  The simulator, given 65% of the link and supersteps of 5.2 s, needs 108 s, where it needs 71 s with all of it. So this is most of the miss.
- **We do not know why leavers waited until 105 s,** when the job hurries. The second release had saved at 94 s, and only one went between then and 105 s. The ledger hardly changed meanwhile, so they were not waiting to leave the tree.
  They may have been writing parts of the checkpoint, but a script with hung mounts did not show that.
- **The checkpoint outlives its purpose.** The second release's took 341 s, and shared the survivors' links with their saves. One save came 124 s after the last, and the longest gap, across the grow, was 230 s.
- **The estimate was below the wire's floor.** It goes by the best link that the job has seen, and one node had no cap. So that is probably the set-up's fault: with equal links, on one machine, it said 78 s and took 78.

## The grow

Saves no longer stop the seeds, which is the gain from 361 s. But all 200 newcomers began work in the same superstep, since waves were planned again 60 times as more nodes came.
The rehearsal [had shown that](bugs/a-regrow-with-a-crash-is-slow.md), with 137 s. From the rollback, the job needed four supersteps of 24 s.

## Joining

The server sent 4.4 GB, or 17 MB a node, for a stripped program of 7.9 MB. A node opens its program four times, and `sshfs` forgets a file's pages at each opening.
With `-o auto_cache` a node reads it once, and 256 joined in **15.7 s**. A node also makes about 1,200 other requests, two thirds of them for attributes, which these mounts do not cache.
In the grow, a newcomer joined after 8.9 s on average, and 12.5 s at worst.

## The rehearsals

| On one machine, in namespaces, with JOB on `sshfs` | Release (s) | Longest wait (s) | Release with a crash (s) |
|---|---|---|---|
| 32 nodes that sleep, stopped after the story | 78 | 137 | 109 |
| The same with an MTU of 60,000, stopped after one release | 70 | | |
| 13 nodes of 8 MiB with real compute, on links four times as fast for their state. Exact, and no breach | 20 | 19 | 20 |

256 hosts, each with its own mount, did not get through a superstep on five busy cores. A trial on three machines found that a host's part needed NumPy, which it no longer does.

## Not run

The story a second time, or with the mended stall; GBs a node; NFS or Lustre; a cut that stays silent; 256 to 470 with real compute; more than 256 machines; Slurm across machines.
