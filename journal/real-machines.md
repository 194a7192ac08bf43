# On separate machines

Until these runs, all nodes had shared one machine. Sixteen jobs ran on up to 68 virtual machines, with power cuts,
partitions and wrong clocks, and all sixteen ended on the right answer. They showed what one machine had hidden: checkpoints
that delayed halos by up to 4.8 s, and predictions of a release that were half the truth. The fixes stand. The figures are of
the first version, with small nodes that slept instead of computing.

There were three rounds. [The third](#the-third-round) has real compute, as does [the later run on 256 machines](256-machines.md).

Until the first, all nodes had shared one kernel, one clock and one disk. Six jobs were run on virtual machines,
once each. **All six ended on the digest of one undisturbed process.** The history checker, with
`--timed`, passed three of the records and found five breaches in the other three. One is fixed.

## The hardware

- 68 small machines (2 AMD EPYC cores, 8 GiB), and 6 large ones (8 cores, 32 GiB).
- One more large one ran the ledger, the clients and the recorder. It served JOB over SFTP to `sshfs`,
  with every cache off. JOB and `--scratch` were on disks that lose unsynced writes in a power cut.
  (Not JOB in the two runs whose checkpoints might not have fitted there: 2 GiB a node, and partitions.)
- Traffic goes through tunnels that use the machines' own cores, with an MTU of 60,000 and BBR. With all
  sending at once, one stream each, a machine received 0.7 to 2.5 Gbit/s. Speeds vary between runs.
- Small machines were capped, so that a node's state takes 7.5 s to cross its share. Under a cap of 126
  Mbit/s they measured 87 to 125, most above 120. A machine's nodes share its link, and talk to each other
  for free. Releases named whole machines, so that survivors gained no bandwidth.
- The program is `wave`, paced to 4 s on 256 nodes. Encryption was on. The code was 03a1dd8 for the story
  and the large nodes, and 470799a for the rest, each with the first fix below.

The machines take connections only on low ports, which is where `--ports` came from.

## Resizes

| Run | Machines | Stall | Strict | Time | Estimate |
|---|---|---|---|---|---|
| 256 to 470, 16 dribs over 90 s | 37 to 68 small, 7 nodes of 16 MiB each, 126 Mbit/s | **0.68 s** | 0.9 s | in use after 17 s (median), **35 s** (worst) | |
| then 200 back from 463 | the same | 0.36 s | 2.0 s | 21.5 s | **11.1 s** |
| 200 back from 256 | 64 small, 4 nodes of 16 MiB each, 72 Mbit/s | 0.05 s | 14.4 s | 74.7 s | 65.7 s |
| 4 to 6 nodes of 2 GiB, real compute, 4.9 s | 6 large, one node each, no cap | none | none | in use after 17 s | |
| then 6 to 3 | the same | 0.35 s | 3.2 s | **44.9 s** | **31.5 s** |

Bold misses its aim. The large nodes peaked at 15.2 GiB of 24. Their links carried about a third of the
2.3 Gbit/s that the aim of 30 s assumes.

In the middle of the dribs, with two waves open, one machine's power was cut. Its seven nodes were lost
together. There was **one rollback, from memory**, and the job was stepping again after 1.4 s. It went
back six supersteps, because saves give way to waves.

The first drib waited 29 s for its commit. The first guess was that saves starved its seeds. The status
polls say otherwise: it was seeded in 12 s, and then followed for 15 s. It was three supersteps behind,
and 14 newcomers among 270 have only 5% of a superstep to spare. It caught up once the job was slowed for
it, and that slowing is the stall. Most later waves took about 10 s.

## Faults

Small machines with 4 nodes each: 16 MiB at 72 Mbit/s in the first four rows, 8 MiB at 36 Mbit/s after.

| Fault | What happened |
|---|---|
| 6 of 54 machines cut off for 35 s | Lost after 10.4 s. Both copies of some tiles were among them, so the job read its checkpoint, for 13.7 s. All 24 nodes rejoined 2 s after the healing |
| 6 of 64 cut off, with the coordinator | A new coordinator after 11.8 s. Two of the machines were counted as lost only after 21 s. Back from the checkpoint at 33 s. All rejoined; the old coordinator's machine took 25 s |
| 20 to 25 ms round trips and 1% loss, 216 to 272 nodes | Nobody evicted. In use after 22 s, stall 0.4 s |
| the same, 16 back | Released in 46.5 s, against an estimate of 18.9. No save ended for 113 s |
| Clocks up to an hour off. In a release of 32, the coordinator's jumps +1 h and -2 h, and a leaver's +1 h | No effect seen. Released in 35.6 s (estimate 18.0), stall 0.66 s. Event times stay on the first coordinator's clock |
| Power cut on one machine, meant for a checkpoint | It missed: the checkpoint was still waiting for a save. One rollback from memory, in 2.8 s |
| Power cut on one machine, 256 parts being written | One rollback from memory. The checkpoint was made again, and the request answered |
| Power cut on **every** machine, the file server and ledger too, with a checkpoint a fifth written | Started again with the same commands, it went on from the earlier checkpoint. The torn one was never used, and was deleted |

## What was wrong

**Fixed: an abandoned checkpoint went on being written.** This showed in a rehearsal on one machine, with
12 namespaces at 36 Mbit/s. After a loss in mid-checkpoint the coordinator's writes to the history
queued behind parts that nobody wanted, and recovery took 6.7 s. A part now stops at its next field. The
same kill then took 0.9 s, in one run.

**Fixed: `layout` named lost nodes as holders** (`rollback_keeps_the_save`). A loss is stamped when the
ledger has it, and the nodes are told when the history has it. On a network file system that is 90 ms
later, and a poll in between was told of two copies that were gone. This fix was not run on these machines.

Not fixed:

- **A checkpoint's writes are not paced**, and here they share the link with the halos. At 72 Mbit/s a
  superstep grew by up to 0.35 s. At 36 it grew by 2.6 s. Twice that met the rebalancing after a loss,
  and `resize_does_not_stall` found 4.8 s and 4.4 s. They have been [paced](checkpoints.md) since.
- **A power cut on the file server took back a `step` event** that a follower had been shown
  (`history_is_never_rewritten`). Steps are appended without fsync. Readers [sync them](history.md) now.
- **One recovery took 8.2 s** (`recovery_is_prompt`). That machine was silent for 5.6 s before its
  connections were refused, and the job needed 2.6 s more.
- **Saves crawl at 36 Mbit/s a machine:** 30 to 86 s, against 7.5 s for twice the state at 72. The save
  trailed by up to 23 supersteps, and a requested checkpoint waited behind it. Skew was suspected, but it is
  the same without. One 60,000-byte packet takes 13 ms at that rate, well over the 5 ms of delay that
  the bulk lane allows itself. That is a guess, and was not tested.
- **Estimates for shallow releases are about half the truth.** They take five to ten supersteps.

## Not run in the first round

NFS or Lustre; physical machines and switches; an MTU of 1,500; a ledger of three; 8 to 12 to 6 large
nodes; the alternatives; any run a second time. `bench/run.py --hosts` was not used either, since it needs
a remote shell: nodes were started on a timetable, and `tests/faults/record.py` kept the record.

## The second round

Ten jobs, played by `bench/machines.py` ([how](../bench/README.md#on-separate-machines)). **All ten ended on
the digest of a run on one node.** The checker, with `--timed`, found three breaches, all of `recovery_is_prompt`.

There were 68 small machines as before, and one large one for the ledger, the clients and JOB. Under a cap of 126
Mbit/s they measured 106 to 126, with a median of 124. Unlike the first round, every job asked for a checkpoint each
minute, over the same links. The resizes kept that round's 16 MiB a node, twice what the scenario files say now.
To save time, `steps` was cut from run to run, which shortens the rest after the last resize. The second
partition also came 30 s earlier in its job than the first.

### The story, and 200 back from 256

The story has 7 nodes on each machine, at 126 Mbit/s. It grows in 32 dribs, a machine at a time. After 45 s one
machine's power is cut, with five to seven waves open. Each time that was **one rollback, from memory**.

| Run | Code | Dribs: stall | In use, mean and worst | Recovery | Supersteps undone | 200 back: stall | Released | Estimate |
|---|---|---|---|---|---|---|---|---|
| 1 | dd9ab0f | **0.72 s** | 19 s, **42 s** | **6.4 s** | 5 | **0.66 s** | 25 s | **11.5 s** |
| 2 | 414d359 | **0.73 s** | 16 s, **30 s** | **7.1 s** | 6 | **0.77 s** | 25 s | **15.7 s** |
| 3 | a1e2b03, with the second and third fixes below | 0.13 s | 13 s, **23 s** | 1.6 s | 14 | 0.36 s | 34 s | **14.6 s** |
| 4 | 23a1e19 | 0.15 s | 15 s, **28 s** | **6.4 s** | 6 | 0.33 s | 34 s | **14.8 s** |

200 back from 256 has 4 nodes on each of 64 machines, at 72 Mbit/s.

| Run | Code | Stall | Released, with two copies | Estimate |
|---|---|---|---|---|
| 1 | 414d359 | **1.18 s** | 79 s | **52 s** |
| 2 | 23a1e19 | 0.01 s | 74 s | **52 s** |

Bold misses its aim. So the stalls were met twice in the story and once in the deep shrink, not three times on one
commit. New programs were copied to the machines during the first story's release. The last story and the last deep
shrink rested for only one and two supersteps at their final size, and their stalls are measured against those.

### Faults, all in one job

256 nodes of 8 MiB on 64 machines, at 36 Mbit/s. Clocks were up to an hour off. Round trips took 20 to 24 ms, with
1% loss each way, until the nodes that had been cut off were back. Neither record has a breach.

| Fault | a1e2b03, with two fixes | 23a1e19 |
|---|---|---|
| 6 machines cut off for 35 s, during the first checkpoint | Lost after 11 s. Stepping again, from the start, **39 s** later | Lost after 11 s. Stepping again, from the start, 2.3 s later |
| The healing | All 24 nodes rejoined, after about 27 s | The same |
| Power cut on one machine, a checkpoint nearly written | One rollback from memory, in 2.6 s | Not run |
| Power cut on the file server and ledger, and then on all, a checkpoint a tenth written | Started again by the same commands. No event was taken back. The torn checkpoint was not used. **None was whole yet**, so it began afresh | Not run |

### What was fixed

**A host's nodes shared their keepers.** This showed in a rehearsal in namespaces: supersteps of 4.1 s took 6.0 after
seven nodes had gone together. In the planner, with 259 nodes, the worst keeper took over 57% of a node's share after a
typical host's loss, and 101% after the worst one's. Nodes of one host now avoid each other's keepers: 22% for both.

**Keepers still carried all that was lost.** That is the 0.73 s: three tiles more on top of sixteen. More keepers for
each node would still have left two. But every tile has two holders after a save, so a keeper can pass some of its own
tiles to *their* keepers, and no byte moves. Passing them one hop left a node with 18 tiles. Following chains gives 17,
the least possible, and about twice as many tiles change owner as were lost.

**A drain grew impatient too soon.** Its seeds took 10 s, where the wire needs about 3, and the shadows were left in
debt. What a superstep would wait for them rose by 0.1 s a second, to 0.8 s, with 100 s of the deadline left. It now stays
at 0.3 s while supersteps are short. The price is two supersteps more: 34 s against 25.

**A recovery waited behind a deletion.** The checkpoint that the partition spoiled had 256 parts. Deleting them over a slow
file system shared one thread with listing the checkpoints, and the recovery began only when the parts were nearly gone.
Deleting has its own thread now. The checker did not see this, since it times only the loss of a single host.

The first round's saves no longer crawl. Two jobs of 128 nodes at 36 Mbit/s (dd9ab0f) ran side by side, one with segments
of 1,460 bytes and one with the MTU of 60,000. Both had their first save after 12 s. So the MTU is not in the way now,
and we do not know whether it was.

### What is left

- **Recovery.** In three cuts of four, the machine was silent for 5 s before it refused connections. The job then needed
  1.4 to 2.2 s. The checker holds a kill to 3 s from the cut, and we left the record as it was.
- **Paced checkpoints are slow here.** One that needs 7.5 s of each link took 70 to 110 s. With 22 ms to the file server it
  was on course for several minutes, since each small piece waits for its sync. That is why none was whole in time.
- **Estimates are 30 to 57% too low.** Why seeds start so slowly on a shared link was not found.
- **Saves give way to a stream of waves,** and trailed by up to 16 supersteps.
- Pruning after a checkpoint still shares the thread that a recovery needs.
- Not run again: nodes of 2 GiB, a release under skewed clocks, a partition with the coordinator in it, and going
  on from a whole checkpoint after a power cut.

## The third round

`bench/apart/real-story.toml` has real compute, 1 GiB a node, and one node on each of 33 machines. [The recorded runs](runs/apart.txt)
have the figures. A rehearsal and one run came before the three that count, and they found three faults that no single machine had shown.

**Healthy newcomers were found slow.** Two in each of those were planned for again with less. One kept 47 tiles where the others had 110, though at rest it
took 27 ms for a tile and they took 20 to 27. While seeds pour in, a shadow's kernel shares its core with TLS and touches fresh memory. The verdict was meant to outlast such
noise, by lasting two supersteps, but seeding takes three. In a grow a newcomer is now judged only once its seeds have come, unless it crawls. A machine that really is slow is so
found a superstep or two later. None was found slow in the last three runs, and 14,000 simulated seeds passed before and after.

**`layout` named released nodes as holders,** for the 0.4 s that the file server took over the history. It was the second round's fault with lost nodes over again. The checker
found 16 such answers in the rehearsal, and the simulator, once it was told to look, found the same. Two answers were still flagged in the last three runs. They were asked for
25 and 27 ms after the event, by another machine's clock. `status` seemed to trail `step` events by 20 and 43 ms in those runs, so we take it for the clocks, and have not proved it.

**The first save came after 63 s,** so that the kill took the job back to its start. It had waited for room, which was made slowly so as to spare
the kernels. Room is now made on idle cores without that limit, and the first save is done 19 s after the start. On these machines an idle core is not free, though: that save
adds up to 3 s to a superstep.

**What is left.** In one run of three the shrink had three supersteps of 12.8 to 13.7 s, where 9.8 was usual. One survivor's kernels took 12.3 s and the others'
9.4 to 10.0. Its host had taken more time from it than from any other survivor, and it was still the slowest a minute later, when a round of balancing relieved it. We cannot say how much
was the host and how much the move. The rule bounds only how long a superstep waits for shadows. It does not slow a transfer that slows the kernels.
The checker counted those three supersteps as breaches, and found none in these runs but them and the two above. All three runs ended on the digest of a run on one node.
