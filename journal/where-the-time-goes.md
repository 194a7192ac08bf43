# Where the time goes

## The question

**When Kestrel gives back 200 of 256 separate machines, takes them again, and gives them back beside a crash, which phase and which machines set the time, and how far is it from the hardware's limit?**
One machine cannot say: its 256 nodes would have to sleep through their supersteps, and sleepers have no tail. [The last such run](256-machines.md) timed the requests, but left a third of each link unexplained.

## The set-up

The full size cannot be had: the machines on offer have 4 GiB a core, and 2,048 cores in all, where the job needs 30 TB. So this is the full number of machines, with a 500th of the state, and links slowed to match.

- 256 virtual machines with AMD EPYC cores. The 56 that stay have two cores, 199 have one, and the last has eight. That one also runs etcd, the client and the file server, and its link has no cap.
- Kestrel with 12 GiB of noise in 13,448 tiles, and `--work 1900` of real arithmetic. One thread a node. Links of 54 Mbit/s, so that a node's state takes 7.5 s, as at the target size.
- The story is `bench/apart/reclaim.toml`, with 48 supersteps. In both crashes a node is killed, and no power is cut. JOB is on `sshfs`, with its caches of names off.
- Traffic goes through tunnels on the machines' own cores. Speeds vary between runs and machines, and the hypervisor takes up to 20 core-seconds from one machine in a long superstep.

`bench/machines.py report` makes the figures. Computing and disk come from each node's trace, and the links' use from each machine's counters. They overlap, so they need not add up to 100%.
*Idle* is of what the phase needs: the link into the node, or at rest its thread. It is split into before the node's first tile, between its tiles, and after its last.

**The limits.** A release must bring two copies of the leavers' 200 shares over 56 links: 53 s. A grow must send 200 shares over those links: 27 s, and a lone newcomer needs 7.5 s. A superstep needs the kernels' time, spread evenly. A start must send the program 256 times, at the 335 MB/s that the server reached: 7 s.

## At 2ff7653a

One run, of 19 minutes and 116 core-hours. The digest and the output were those of one undisturbed node. Times are seconds from the request, or in a grow from each newcomer's own start.

| Phase | Limit | Half | 90% | Last | Computing | Receiving | Sending | Disk | Idle: before, between, after | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|---|
| **256 nodes join** | 7 | | | **57** | | | | | 37 s before any node read its program | All waited for the file server's answers about names |
| **A superstep on 256** | 4.6 | 6.5 | 6.5 | **7.0** | 70% | 6% | 6% | 0 | 0, 21%, 9% | Slower machines. Kernels took 4.4 s on the median one, 4.9 at 90%, and 5.9 to 6.7 on the slowest. Their neighbours wait for halos |
| **A superstep on 56** | 18.7 | 18.8 | 20.3 | **21.7** | 92% | 39% | 45% | 0 | 0, 0, 7% | Slower machines: as many tiles, each 8% slower |
| **200 go:** seeds arrive | 27 | 33 | 41 | 44 | 72% | 72% | 4% | 0 | 2%, 11%, 16% | As many tiles, on links that gave 16% less |
| second copies arrive | 53 | 88 | 90 | 92 | 79% | 72% | 15% | 1% | 6%, 19%, 2% | No tail. All waited from 30 to 45 s, for the slowest's seeds and then for a superstep to end |
| leavers exit | 53 | 84 | 91 | **94** | | | | | | Each waits for the copies that it holds |
| **200 come in 90 s, and a survivor crashes:** join | 1.3 | 15 | 19 | 26 | | | | | | The file server again |
| seeds arrive | 27 | 62 | 70 | 77 | 14% | 19% | 1% | 0 | 33%, 38%, 11% | More work: 1.8 times the tiles, since waves were planned again. The senders' links were half idle |
| at work | 27 | 79 | 99 | **107** | | | | | | A save and the rollback came first, and a commit waits for a superstep of 25 s |
| **200 go, and a survivor crashes at 20 s:** seeds arrive | 27 | 66 | 71 | 75 | 66% | 68% | 5% | 0 | 2%, 22%, 8% | The fault: all that had come in 31 s was sent again |
| second copies arrive | 53 | 126 | 129 | 131 | 69% | 68% | 20% | 19% | 17%, 12%, 3% | The same wait as above, and a checkpoint that could not be done in time |
| leavers exit | 53 | 119 | 128 | **132** | | | | | | 86 were late |

| Request | Typical (s) | Slowest 1% (s) |
|---|--:|--:|
| `status` | 0.06 | 1.1 |
| `layout` | 0.14 | 0.85 |

The stalls were 0.9 s, 4.0 s and 4.4 s, where these machines' own jitter is 4.3 s. Both estimates, of 42 and 44 s, were below the limit. The last checkpoint took 249 s.

### What that says

**The machines mostly waited, and the tails are short.** From 90% to the last is 2 to 8 s in every phase. So the cure is in how they coordinate:

1. A crash throws away every seed. That is 31 s of the 132.
2. Links stand idle between the seeds and the second copies. That is 10 to 15 s of each release. While bytes do cross, they use 83 to 90% of the link.
3. A grow uses half of the survivors' links, and gives way to a save.
4. A node's start is mostly questions to the file server: see below.
5. At rest a fifth is lost to the slowest machine, which is not always the same one.

These links are too slow to show a survivor's processors as the limit. That needs [gigabytes a node](../docs/benchmarks.md), on one machine.

## After the channels, the cheaper bytes and the drains side by side

One run at 66795644, with what had landed by 472cf528, of 31 minutes and 148 core-hours. The digest and the output were again exact. The links' caps were lifted for the last checkpoint, which took 437 s.

| Phase | Limit | Half | 90% | Last | Computing | Receiving | Sending | Disk | Idle: before, between, after | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|---|
| **256 nodes join** | 7 | | | **71** | | | | | | The file server: see below |
| **A superstep on 256** | 4.7 | 6.1 | 6.3 | **6.4** | 73% | 9% | 11% | 0 | 0, 18%, 6% | Their neighbours' halos |
| **A superstep on 56** | 18.8 | 19.1 | 22.3 | **22.6** | 85% | 28% | 33% | 0 | 0, 4%, 12% | Slower machines: each tile took 23% longer |
| **200 go:** seeds arrive | 27 | 41 | 44 | 44 | 70% | 68% | 2% | 1% | 2%, 20%, 10% | No tail. All links ran at about 70% |
| second copies arrive | 53 | 92 | 95 | 96 | 64% | 69% | 12% | 12% | 16%, 12%, 3% | No tail |
| leavers exit | 53 | 92 | 96 | **97** | | | | | | |
| **200 come in 90 s, and a survivor crashes:** join | 1.3 | 17 | 22 | 33 | | | | | | The file server |
| seeds arrive | 27 | 65 | 75 | 89 | 14% | 18% | 1% | 0 | 36%, 35%, 12% | More work: 1.9 times the tiles |
| at work | 27 | 84 | 103 | **118** | | | | | | |
| **200 go, and a survivor crashes at 20 s:** copies arrive | 53 | 104 | 107 | 109 | 43% | 72% | 5% | 2% | 5%, 20%, 3% | The fault: 22 s of seeds were thrown away |
| leavers exit | 53 | 107 | 108 | **110** | | | | | | None was late |

`status` took 0.10 s, and 1.1 s for the slowest 1%. `layout` took 0.20 and 1.2 s. The stalls were 7.5, 5.1 and 5.3 s. The estimates were 63 and 65 s.

**The deep reclaim has gained nothing that one run can show.** It is still 1.8 times its limit, and the grow 4.4 times.

- The idle gap after the seeds fell from 15 s to 5. But the seeds used 70 to 80% of the links, and not 90%. That is not traced, and may be chance: the second release had 75 to 80% in the first run, and 83% in this one.
- **The 110 s is no gain from any change that we know of.** The crash was found after 22 s, not 31, and the recovery then restored the save straight onto the survivors. The job stood still for 73 s, and lost 11 supersteps.
- [A healthy node was lost](bugs/a-crowded-file-server-cost-a-healthy-node.md) at the end.

**What stands in the way** is what stood there before: seeds do not outlive a rollback, links carry 70% over a whole release, a grow uses half of them, and a commit waits for a superstep of 25 s. With gigabytes a node, [the pacing and the memory bus](the-reclaims-ceiling.md) come on top.

## Joining

We had blamed the program's 9 MB, which every node reads from JOB. But the server sent those in 10 s. For the 37 s before, it sent 3 MB/s and kept three cores busy. A lone newcomer, with no other node starting, still took 19 s.

- **Each node opened every other node's file in `JOB/runners`,** three times or more, to learn whether any was alive. So a start cost the square of the nodes. `release` did it too, before it asked for anything. Now the first lock ends the search. Where locks do not show, a few files are watched for a beat, and twice as many in each round.
- **`bellows node` opened the job six times,** and asked the coordinator up to three. It now opens it twice, and skips the checks for a resume if the coordinator answers.

| Requests to the server, beside 128 nodes on `sshfs`; three runs | 2ff7653a | After both |
|---|--:|--:|
| A node joins | 5,900 to 5,980 | 1,690 to 1,810 |
| `release` | 1,490 to 1,510 | 327 |

Only the first change touches `release`, where it spares 1,160. The two were not measured apart for a join. Of what is left, a fifth is the program, and about two fifths is the credentials, whose three files are opened about 40 times.

**On the 256 machines this helped a lone newcomer, and not the start.** The one node joined in 7 s, against 19. But all 256 took 71 s, against 57, and those of the grow 17 s, against 15.
In a trial on the same machines, 199 nodes joined a job that had a coordinator in 29 s. One of them was traced: it spent them in some 300 calls on JOB, none slow by itself, while the server's tunnel took most of a core.
So we were wrong to expect the start to fall with the count of requests, or it makes others that this trial did not. It did: [the machines' traces cost 5,000 more](joining.md).

## After the early cut

**The question.** Do [the early cut](the-early-cut.md), the smaller shares in a regrow and the cheaper join gain on separate machines what they gain in the simulator? Only there do supersteps have tails, and does one file server meet 256 starts.

[One run](runs/reclaim-11574e60.txt) at 11574e60, of 25 minutes and 127 core-hours. The digest was exact. These machines were slower and more uneven than the last: a superstep on 56 took 26 s and not 23, and their jitter was 10 s and not 4. The caps were lifted after the last release.

| Phase | Limit | Half | 90% | Last | Computing | Receiving | Sending | Disk | Idle: before, between, after | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|---|
| **256 nodes join** | 7 | | | **20** | | | | | | |
| **A superstep on 256** | 4.9 | 6.6 | 7.1 | **7.4** | 70% | 5% | 5% | 0 | 0, 21%, 11% | Their neighbours' halos |
| **A superstep on 56** | 19.8 | 19.7 | 24.2 | **26.2** | 82% | 22% | 27% | 3% | 0, 2%, 16% | Slower machines: each tile took 23% longer |
| **200 go:** seeds arrive | 27 | 34 | 40 | 64 | 55% | 84% | 25% | 1% | 2%, 12%, 2% | **A long tail.** As many tiles, each 48% slower to come |
| second copies arrive | 53 | 77 | 84 | 109 | 60% | 76% | 13% | 5% | 8%, 9%, 7% | They began 14 s later |
| leavers exit | 53 | 96 | 97 | **109** | | | | | | Nearly all waited for the commit, at 93 s |
| **200 come in 90 s, and a survivor crashes:** join | 1.3 | 5 | 7 | 12 | | | | | | |
| seeds arrive | 27 | 49 | 63 | 84 | 17% | 21% | 1% | 0 | 21%, 39%, 19% | More work: 2.4 times the tiles |
| at work | 27 | 74 | 97 | **114** | | | | | | The superstep across the crash took 59 s |
| **200 go, and a survivor crashes at 20 s:** copies arrive | 53 | 102 | 106 | 111 | 36% | 71% | 13% | 2% | 5%, 20%, 4% | The fault: 20 s of seeds were thrown away |
| leavers exit | 53 | 101 | 106 | **112** | | | | | | None was late |

`status` took 0.06 s, and 1.1 s for the slowest 1%. `layout` took 0.13 and 1.1 s. The stalls were 6.5, 4.8 and 2.7 s. The estimates were 72 and 58 s.

**Only the start gained end to end,** from 71 s to 20. The release took 109 s against 97, the one with a crash 112 against 110, and the regrow 114 against 118.

- **The typical survivor was quicker, and the bottleneck has moved to the tail.** Half had both copies after 77 s, against 92, and their links were fuller. But the last had its seeds 24 s after nine in ten had. The commit waits for it, and then for a superstep of 30 s to end. We have not traced whether its link or its processor was slow.
- **The early cut did not help this crash.** It came 20 s after the request, before the seeds of the cut had all been taken, so the job went back to the old save. In the simulator the gain is for later crashes, which this story does not have.
- Newcomers join in 5 s and not 17, but then wait for supersteps of 25 s.

**What stands in the way.** A plan does not take tiles from a survivor that falls behind. Leavers whose copies are all across still wait for the one commit. And a commit needs a boundary, of which there is one in 25 to 30 s.

## With the connections traced

**The question.** The last run left three things untraced: why the last survivor was last, what each stall was made of, and what the links did while they were idle. What are they at fbab8264, and which of them can a change of design cure?
It needs all 256 machines: the slowest of 56 is not the slowest of 6, and only here does each have its own processor and link.

[One run](runs/reclaim-fbab8264.txt) at fbab8264, of 23 minutes and 118 core-hours, set up as the last. The digest was that of one undisturbed node. This time each machine also noted, every second, the bytes, queues and round trips of its TCP connections (`ss`) and each thread's time.
The notes were copied off once in mid-run, in the first superstep on 56. After the last release the caps were lifted, and the leavers' machines given back.

| Phase | Limit | Half | 90% | Last | Computing | Receiving | Sending | Disk | Idle: before, between, after | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|---|
| **256 nodes join** | 7 | 34 | 35 | **41** | | | | | | All waited for the file server, which sent little for 15 s and kept two cores busy. Twice the last run's time, and not traced |
| **A superstep on 256** | 4.9 | 7.7 | 7.9 | **8.0** | 64% | 5% | 5% | 0 | 0, 29%, 7% | Halos from two or three machines that took 130 to 220 ms a tile, and not 87 |
| **A superstep on 56** | 19.9 | 20.0 | 23.9 | **25.7** | 82% | 15% | 16% | 0 | 0, 3%, 15% | Slower machines: each tile took 27% longer |
| **200 go:** seeds arrive | 27 | 35 | 37 | 47 | 68% | 84% | 29% | 1% | 2%, 14%, 1% | The last had 14% more tiles, and lost the most time to the hypervisor |
| second copies arrive | 53 | 79 | 83 | 90 | 69% | 72% | 13% | 19% | 6%, 22%, 0 | Not the bottleneck. The shares are up to 100 s, with the needless copies below |
| leavers exit | 53 | 100 | 100 | **101** | | | | | | **All waited for the commit,** at 96 s, which waited for two slow survivors |
| **200 come in 90 s, and a survivor crashes:** join | 1.3 | 8 | 11 | 18 | | | | | | |
| seeds arrive | 27 | 51 | 66 | 81 | 22% | 23% | 1% | 0 | 18%, 40%, 19% | The fault: they had come before it, and fetched 2.2 times the tiles |
| at work | 27 | 71 | 88 | **102** | | | | | | A save, the crash, and supersteps of 26 s |
| **200 go, and a survivor crashes at 20 s:** the save is restored | | 56 | 58 | 63 | | | | | | More work: 185 tiles, where the median had 153 |
| second copies arrive | 53 | 104 | 110 | 112 | 36% | 70% | 13% | 5% | 5%, 21%, 4% | 5% more tiles, on slower flows. No time was stolen from them |
| leavers exit | 53 | 104 | 109 | **112** | | | | | | Each waited only for its own copies. None was late |

`status` took 0.05 s, and 1.0 s for the slowest 1%. `layout` took 0.11 and 1.0 s. The stalls were 7.8, 3.1 and 2.9 s. Both estimates were 60 s. The last checkpoint took 210 s.
`check.py --timed` found four breaches: three stalls of 2.2 to 5.4 s, and the second recovery, of 52 s.

### Why the last survivors were last

**Their processors, and not their links.** Over the 56, a tile's time goes with the time that the hypervisor stole (r = 0.88). Three survivors lost about 20 core-seconds in each long superstep, and took 110 to 130 ms a tile where the median took 85.
Two of them had been of ordinary speed in the short supersteps on 256, so no plan could have known.

They needed about 28 s for a superstep, and each superstep was held for 27.4 to 27.9 s. So they never paid their debt. The commit missed the boundary at 66 s, and at the next, at 93 s, one was still 22 tiles behind.
The job then stood still for 3 s. **A debt of 3 s cost a superstep of 27 s.** From the switch to `released` took 3 s more, with the coordinator's own thread 50 to 90% busy throughout the drain.

### What the links did

Seconds of the mean survivor's link in, at 54 Mbit/s. The limit counts the leavers' tiles twice. A new cut also sends the survivors' own tiles once, so 420 tiles cross, which is 60 s without headers and faces.

| 200 go | In use | Idle | |
|---|--:|--:|---|
| 0 to 12 s | 8.6 | 3.4 | The first seeds, with little queued at their senders |
| 12 to 36 | 21.5 | 2.5 | Seeds, beside the reserves. The leavers' links out are overfull: 3 MB are queued for each survivor, a round trip takes 90 ms, and TCP sends up to 48% of the bytes again. The seeds hardly suffer |
| 36 to 72 | 29.3 | 6.7 | Second copies, at 80%. Four flows, round trips of 20 ms, and little queued: the receiver grants too little |
| 72 to 91 | 5.9 | 13.1 | The copies end, and all wait for the boundary. The checkpoint that guards the deadline begins at 80 s, and is of no use |
| 91 to 100 | 7.0 | 2.0 | **Needless:** 2,340 copies from holders of the old save |

The last row is a false alarm. Once all seeds have come, `seeded_at()` gives the present time. So one superstep before any deadline, the kept save counts as endangered, though the seeds were whole at 47 s.

| 200 go, with a crash | In use | Idle | |
|---|--:|--:|---|
| 0 to 21 s | 16.9 | 4.1 | Seeds, **all thrown away.** The early cut's reserves were 93% across when the loss was seen: about 2 s short |
| 21 to 24 | 1.5 | 1.5 | The recovery is planned |
| 24 to 48 | 18.1 | 5.9 | The old save is restored, at 75%. Ten flows of 0.4 MB/s, and nothing queued |
| 48 to 64 | 4.8 | 11.2 | Those that have their tiles wait for the last, since second copies begin only after the rollback |
| 64 to 99 | 30.2 | 4.8 | Second copies, at 86% |
| 99 to 112 | 6.8 | 6.6 | Their tail |

**In the grow the senders' links were half idle,** and all alike: 50% in use from 56 to 112 s after the request. Meanwhile 100 to 120 newcomers waited for seeds, and two in five of them got nothing in a given 8 s.
A sender had three flows of 0.8 MB/s, with empty queues and a round trip of 15 ms, and no processor was short. So seeds are asked for too sparingly. Before that, a save had the links for the first 28 s, and the crash threw away 3,770 seeds.
We had blamed the waves that are planned again, of which there were ten rounds. But they wasted almost no seed: 10,832 crossed after the rollback, for 10,605 tiles.
At the end, one old node still had 195 and then 135 tiles, and made supersteps last 17 and 12 s where the median node computed for 5.

### What the stalls were made of

Each superstep in a request that was more than 2 s over its usual time, without the two that held a rollback:

| In | Took (s) | Over (s) | The slowest node's kernels (s) | Stolen from it (core-s) | |
|---|--:|--:|--:|--:|---|
| The release, as the seeds came | 31.0 | 5.3 | 30.8 | 27 | The median survivor's kernels took 21.7 s |
| its next | 27.9 | 2.2 | 27.7 | 21 | 20.6 |
| its switch | 33.6 | 7.8 | 31.7 | 26 | 20.4. **The standstill and the switch are 4 s of it** |
| The grow | 28.8 | 3.1 | 28.6 | 22 | 19.6, beside a save |
| The lone newcomer's | 12.5 | 4.5 | 12.3 | 2 | A save, on a slow machine of one core. It ended before the node had joined |
| The second release | 27.0 | 2.9 | 26.4 | 18 | 20.2 |
| *At rest on 56, the worst* | 34.9 | 9.1 | 33.6 | 25 | 19.9 |

In each of them one machine ran kernels from start to end. The same happens at rest, and by more. So **of these stalls only the standstill is surely Bellows's, and these machines cannot show a bound of 2 s.**
A transfer costs the median survivor's kernels at most 1.8 s a superstep. That the job cannot absorb one slow machine is its own weakness, at rest too.

## After the redeal

**The question.** What do [the help for a slow survivor](a-survivor-falls-behind.md), second copies during a restore, and [the changes to a regrow](a-newcomers-supersteps.md) gain on the machines whose traces led to them?

One run of 4616e3d6 with ae0e9817 merged in, of 24 minutes and 125 core-hours, on fresh machines. It had 52 supersteps, in case the grow would use more. The digest was that of one undisturbed node.
That build also allowed for what a survivor spends between its kernels. This gained nothing here, and was taken out afterwards. Later commits have not run on separate machines.

| Phase | Limit | Half | 90% | Last | Computing | Receiving | Sending | Disk | Idle: before, between, after | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|---|
| **256 nodes join** | 7 | | | **43** | | | | | | None but the server's own node joined in the first 36 s. Not traced |
| **A superstep on 256** | 4.8 | 6.0 | 7.5 | **7.8** | 69% | 6% | 6% | 0 | 0, 11%, 19% | Slower machines, and their neighbours |
| **A superstep on 56** | 19.6 | 19.5 | 21.9 | **23.1** | 89% | 9% | 10% | 0 | 0, 1%, 10% | Slower machines: each tile took 18% longer |
| **200 go:** seeds arrive | 27 | 37 | 43 | 47 | 60% | 84% | 25% | 1% | 2%, 13%, 2% | As many tiles, each 15% slower to come |
| second copies arrive | 53 | 78 | 84 | 86 | 60% | 67% | 13% | 17% | 2%, 31%, 0 | No tail. The shares are up to 99 s |
| leavers exit | 53 | 99 | 99 | **99.6** | | | | | | **All waited for the commit,** at 94 s, which again waited for two slow survivors |
| **200 come in 90 s, and a survivor crashes:** join | 1.3 | 10 | 13 | 17 | | | | | | |
| seeds arrive | 27 | 56 | 79 | 91 | 20% | 18% | 1% | 0 | 19%, 38%, 26% | As many tiles, each 73% slower to come |
| at work | 27 | 79 | 96 | **124** | | | | | | Three waves were aborted at 150 s, as one newcomer was "far behind". 17 newcomers were seeded again, beside a save |
| **200 go, and a survivor crashes at 20 s:** copies arrive | 53 | 102 | 105 | 105 | 37% | 73% | 13% | 1% | 6%, 19%, 2% | No tail. The fault: 21 s of seeds were thrown away |
| leavers exit | 53 | 99 | 102 | **105** | | | | | | Each waited only for its own copies. None was late |

`status` took 0.08 s, and 1.0 s for the slowest 1%. `layout` took 0.15 and 1.2 s. The estimates were 71 and 59 s. The last checkpoint took 294 s.
`check.py --timed` found seven breaches: five stalls of 2.1 to 4.4 s, the second recovery, of 49 s, and **a late save with no warning,** in the grow, where two saves were 252 s apart. That last is new, and not traced. The crash had ended the save that was under way, and cost six supersteps.

### Against the aims

Each column is one run, on other machines. Earlier runs of the same story gave 94 to 109 s for the first row, so a difference of a few seconds shows nothing.

| Seconds | Must reach | Aim | fbab8264 | Now | |
|---|--:|--:|--:|--:|---|
| 200 of 256 go | 100 | 80 | 101.4 | 99.6 | Met by 0.4 s, which is chance. The aim is missed |
| The same beside a crash | 120 | 100 | 112 | 105 | Met. The aim is missed |
| The worst stall in those | 2 | 1 | 7.8 | 9.4 | **Missed** |
| The grow back | 60 | 45 | 102 | 124 | **Missed, and worse** |

A stall leaves out the superstep that holds a rollback. Beside the crash, that one took 78 s.

**One gain shows in the traces.** From 48 to 63 s of the release with a crash, a survivor's link was in use for 10.4 s, against 4.8 s in the same stretch before. So second copies during the restore are worth about 6 s.
The false alarm is gone too, but it had not been what the leavers waited for.

### What stands in the way

- **The release: a commit needs every survivor's shadows at one boundary.** Two survivors took 115 to 160 ms a tile where the median took 84, and lost 18 to 30 core-seconds a superstep to the hypervisor. Their seeds had come as early as the others', so the redeal did not help them.
  They computed without a pause, missed the boundary at 63 s, and at 91 s were still 24 and 14 tiles behind. The links were 44% in use from 72 to 84 s, and 5% from then to 97 s. With a commit at 63 s, the last leaver could have gone at about 90 s.
- **Below 90 s, the links.** A survivor's link was in use for 66 s, and at best 83% full while second copies came. So 80 s needs fuller links or fewer bytes as well. From the switch to `released` takes another 3 s.
- **The crash: a cut that is nearly whole is worth nothing.** Its reserves were 85% across, and 108 seeds a survivor were thrown away. The restore then filled only 70 to 75% of the links.
- **The stalls: one slow processor holds all.** In the worst, of 32.5 s, one survivor ran kernels for 32.1 s and lost 30 core-seconds, while the median one needed 20.7. At rest the worst superstep was 5.3 s over. Only the standstill and the switch, 3.6 s together, are surely Bellows's own, and they alone exceed 2 s.
- **The grow: the senders' links are still half idle,** 53% in use against 50%, with [2.6 seeds on their way](bugs/one-late-superstep-slowed-a-whole-grow.md) from each. A save had the links for the first 48 s, and the crash threw away both it and the seeds. After that come three supersteps of 20 to 28 s.
- **The grow's tail is the coordinator,** in both runs. It sent 23 to 33 seeds in 24 s where the median owner sent 63 to 76, with its link mostly a third in use and its own thread a quarter busy. So it still computed 263, 206 and 127 tiles in three supersteps, and made them last 20, 16 and 10 s where the median node needed 5. Why it sends so slowly is not traced.
