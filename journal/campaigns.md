# What the campaigns saw, promise by promise

A summary, as of `7a1920bd`, of [the checks from outside](promise-check.md), and of the measurements behind [the limits](../docs/limits.md).
No job finished with a wrong answer. What broke was lateness, stalls and reports. [The index of bugs](bugs/README.md) says which of these still stand.

## The long campaign

This is [the final pass](promise-check.md#the-final-pass).

| Promise | Seen |
|---|---|
| 1. The result is exact | All 362 jobs that ended were exact. In 322 of them the output, over 600 exports and over 2,400 snapshots equalled an answer computed without the library. |
| 2. A save is on two nodes, and one loss goes back no further | There were 23,277 saves, and 1,284 rollbacks from memory, none past the last save. Another 538 went to a checkpoint and 78 to the start. No save was given up unless two hosts were hit, or it did not fit in memory and came back by way of a checkpoint. |
| 3. A resize commits or aborts, and nobody sees a mixed layout | 7,013 resizes committed and 2,923 aborted. None of 62,720 answers showed a layout that was mixed or out of order. |
| 4. A released node holds no sole copy, and is back within 120 s | The slowest of 6,012 releases took 98 s, and the median was under 6 s in every kind of round. None was late, and none took a second copy early. |
| 5. A grow may be late or partial, and no superstep stalls more than 2 s | **One of the 53,513 supersteps of resizes that no fault touched stalled for 2.2 s,** on links of 6 Mbit/s. No other passed 2 s. [The benchmarks](bugs/costly-seeds-stall-a-shrink.md) have met longer ones. |
| Sick nodes, and faulty programs | Nodes met 664 sicknesses, and 631 were named, one only after 142 s. Five of the rest are [open breaches](#breaches-that-were-open-then); the others passed, or their nodes left, before they were found. **One healthy node was blamed,** while the job's disk was full. Each of 37 poison tiles stopped its job, which then resumed. |
| Recovery needs no operator, and every healthy node is put to work | One wait was given up, for a sick node that never joined and never exited |
| Stepping again 3 s after a crash, 6 s for the coordinator | 1.6 s at worst after 133 lone crashes. After 16 silences, 1.7 s beyond the timeout, or 2.6 s for a coordinator |
| A long kernel or a full link is no death. A bad link costs one of its ends. The larger side of a partition wins | 3,343 losses. No healthy node was taken for dead |
| A node that was paused, cut off or restarted is fenced off, and rejoins as a newcomer | 1,061 pauses, partitions and restarts |
| The job computes and saves while etcd is away | 199 outages |
| A damaged checkpoint or saved copy is never used, and is named in a `warning` | 55 checkpoint files and 82 scratch folders spoilt; 67 nodes flipped bits as they wrote |
| `events` is the whole history, and never takes a line back | 1,846,338 supersteps |
| `status` always answers within 5 s, and `report` always works. A command that fails prints one line | 68,839 answers |
| `release` gives the nodes asked for, once. `--wait` fails only for a loss, or for want of a coordinator | No breach |
| A node exits with 0 when released or done, and only then | 9,082 releases, one of which was logged 1.6 s after its node had gone |
| A snapshot is whole or absent, is reported once, and has the cells of one undisturbed process | None was wrong. One job gave up nine, since mended |

## The twelfth check

A check runs *rounds*, each a job that suffers faults while nodes are granted and reclaimed, with every node a process of its own.
A strict judge holds each record to [the list of promises](../tests/faults/PROMISES.md). The journal names the versions and the seeds of [the twelfth check](promise-check.md#the-twelfth-check), and of the earlier ones.

| Kind of round | Rounds | What it has |
|---|--:|---|
| [Scenes](../tests/faults/README.md#the-promise-check) | 364 | Refused connections, sicknesses that last or come together, nodes that compute wrongly, a disk that stays full, old ledgers, short deadlines, long supersteps, jobs of one to three nodes, strangers at the ports, random and faulty programs, Slurm, and faults that meet `suspend`, `amend`, `cancel` and the last superstep |
| A job of 112 nodes | 2 | A doubling, kills, a pause, partitions, an outage of etcd, and 40 nodes given back at once |

**345 jobs finished, and none with a wrong answer. No loss of a single node went back past a save.**
15 jobs stopped in doubt, each with a wrong node or a faulty program, and 6 were cancelled on purpose. 51 rounds had a breach. Two breaches were new, and have been mended. The others are below.

**What this does not show.** All ran on one machine, which was so busy that no stall is a clean measurement. Sicknesses were made by a preloaded library and not by failing hardware.
Holders are the job's own word, which only the kills and wipes put to the test. A second user was not tried, nor were wrong clocks, nor the changes after `7797e373`.

## Breaches that were open then

[The journal](promise-check.md#the-twelfth-check) has the evidence for each, and [its pages on bugs](bugs/README.md) have those that were found in other ways.

- **A recovery from memory can go back behind a reported checkpoint,** by up to three minutes of work, if that was made in a resize or while saves were held up. The checkpoint stays on disk. The judge allows that much.
- **If nodes go silent with the only copies of the save,** recovery waits up to 120 s for them, and then goes back to the last checkpoint.
- **A job stops** if a node computes wrongly, or if kernels crash on most of its nodes, or on its only one.
- **Once eight nodes have been retired in ten minutes,** one more whose kernel hangs is [named as `lost`, not as `sick`](bugs/a-ninth-hung-kernel-holds-the-job.md), and only one is tried at a time.
- **A release is late** if all nodes are asked back and the store cannot take the save; if the coordinator dies while the ledger is away; or if they are cut off and cannot learn that the job does without them.
  One that is kept by the last resort costs a rollback.
- **On links of a few Mbit/s, saves stopped for up to 283 s,** in a job that grew and shrank. There are no checkpoints while the store is full or fails.
- **Promise 5 has been broken,** by stalls of up to 5.8 s on links of a few Mbit/s, and in shrinks that left no core idle. [The open bugs](bugs/README.md) say when.
- **A node whose memory or mount fails before it has joined is never named** in the history, which has not heard of it. It exits with an error after 120 s, and says why.
- **A sick node may exit with 0,** if it is also asked back: it is then released, and a released node exits with 0. A leaver that could not be released exits with 1. SIGTERM kills a node in the few milliseconds in which the system loads `bellows`.

Earlier checks saw these too:

- An estimate can be a third too long.
- A sick node may get no `sick` or `refused` event, if it is turned away while there is no coordinator, or the job is suspended before another node has tried its superstep.
  It may also be named only after more than 120 s, if its scratch disk seldom fails or its results are seldom compared.
- A store that needed 50 to 75 s for a checkpoint finished no periodic one in 350 s. [Its causes](bugs/rollbacks-restarted-the-checkpoint.md) have been worked on since, but that job was not run again.
- `layout` or the history may trail what has happened for a moment. No data depended on it.

## The measurements behind the limits

- **Several nodes compute more slowly than one node with as many threads.** On 8 cores, Kestrel reached 91% of a plain OpenMP loop as one node, and about 83% as
  four. As eight nodes of one core, the flow example reached 82 to 88% of its MPI twin, and the elastic example about 70%. The aim was 90%, which both reach as one node.
  These are medians, on virtual machines whose single runs differ by a third.
- **A job's first seconds are slower,** while it makes room for its first save. Kestrel on one node had 78% of the plain loop's speed then.
- **Running ahead cannot be cut short.** If supersteps of under 30 ms suddenly grow long, a resize or a release waits for up to four long ones before any tile moves.
- **Saves reach 62 to 78% of what plain TLS streams do,** and a GB that a grow moves takes 2.3 to 4.6 core-seconds, against 1.5 for those streams.
- **Default saves aim to cost 2% of a job's time, and were measured at 1.1 to 3.0%,** with 2 GiB and 4 threads a node. Until a job has made three it does not
  know their cost, so a short one can pay 5%. A save that had to go to local disk added up to 0.57 s to a superstep.
- **Where fresh memory is slow, a save waits for it,** for up to a minute on a node with no idle core. That also makes a release a few seconds longer.
  If its deadline is at risk the save does not wait, and may then stall a superstep.
- **Around a save, a node holds up to 5.4 times its share of the grid** for some seconds, if `--memory` allows. Between saves it holds 3.2 times. After a doubling,
  an old node held 5.1 of its new shares until the next save, and 3.9 from then on. In a shrink from nine nodes to two, all together held up to 6.8 times the grid.
- **With no idle core, one save can add seconds to a superstep:** up to 5 s with 384 MiB for each core, and 5 to 10 s with 2 GiB. The stall budget is for resizes, and does not bound that.
- **On links that halos fill, a save took 2.8 to 4.2 times what the wire needs, and a doubling 3.0 to 5.4.** The aim is 4.
- **When most of a job's nodes are taken at once, a stop and relaunch wastes less.** Taking 50 nodes of 64 lost about 2.6 times as many
  node-seconds as an MPI job that wrote a checkpoint to very fast storage. The leavers must wait until the few survivors have received two copies of everything.
- **Behind thin rack uplinks a grow is slow,** and no save finishes meanwhile. With an eighth of the nodes' bandwidth, doubling 32 nodes took 117 to 158 s,
  against the first version's 100 to 105 s. Tiles' longer rows make more halo, and a rack that ends last has its uplink full of it.
- **`bellows release` predicts how long it will take to return nodes, and we aim to be within 25%.** It knows nothing of the links before the
  first save, nor of a request that has yet to come. It was 53% out in one of three runs with overlapping reclaims, and up to 37% out with nodes of 2 GiB.
  In the simulator 107 of 110 releases were within the aim, but two more, which queued behind a skewed drain, were guessed 27% and 46% too high.
- **Where every core is busy, a resize takes more supersteps.** Moving tiles may take only 45% of the stall budget from a node's kernels in each, [until a deadline needs more](bugs/a-deadline-can-force-stalls.md).
  A save that [falls overdue in such a grow](bugs/saves-stopped-in-a-slowed-grow.md) is not bounded.
  Two costs cannot be spread so: hashing the tiles that shadows follow, at about 0.1 s a GB for each core, and copying a node's own tiles for the save that ends a drain.
- **Among reclaims, a newcomer often waits more than 20 s for work.** In the simulator, when 16 nodes came and 8 or 20 went within 40 to 90 s, the slowest took 15 to 37 s, and about 22 s in the
  median story. Each new leaver that does not queue replaces the resizes under way. A leaver may queue for such newcomers, so those releases took up to 81 s.
- **A few simulated clusters in a million fell short of a promise,** when millions were last run, before the latest fixes. None gave a wrong answer.
  With several faults that last, about two in a thousand still have a late leaver, and one more falls short in another way. `tests/sim/known-failures.txt` has the seeds that are known to fail.
- **Resizes that follow each other at once delay saves.** Grows in a row left up to 143 s between two. Saves leave room for one drain that halves the job, if they take up to 30 s. A deeper one, or several, may put off a save that is overdue for two minutes.
- **A kernel that gets its process killed from outside,** by the out-of-memory killer say, looks like any other loss. It costs three nodes before the job writes a checkpoint and warns, and eight before it stops.
  The second of those nodes has the only saved copy of that tile, so the job keeps out of that superstep until the copy has been made again. It cannot during
  a resize. It then goes back to its checkpoint, as after any two losses.
- **A slow link is tolerated** while halos are under 3 s late, and always in a job of two nodes. A link that crawls holds the job for 18 to 34 s before
  its node is retired. In simulated jobs of over 20 nodes with few tiles each, it sometimes took minutes, or was not found.
- **After a power cut in a job of 480 processes on 8 cores,** the next superstep ended after 21 to 24 s. Of that, 11 s was the wait to be sure
  of the loss, 2 to 3 s the recovery, and most of the rest the superstep itself, on a layout that was uneven.
- **Losses make a checkpoint begin again once at most,** unless both holders of a part die within moments, or before a save has come as far.
- **On a slow store, checkpoints can fall far behind their interval.** Over `sshfs`, a job of 6.7 GB that met a loss, a sick node and a reclaim finished no periodic checkpoint in 350 s, though
  one took 49 to 74 s by itself. It warned of that. Two causes have been mended since, snapshots in its way and rollbacks, but that run has not been repeated.
- **Under Slurm, a coordinator whose mount of JOB fails costs a rollback to the last save,** as a loss does. Only JOB says which ledger is the job's, so it cannot safely use one to hand over. While the mount fails on every node, resizes and recoveries wait.
- **Under Slurm, a leader that is cut off has been imitated by pausing it,** and not tried with a real partition.
- **`src/protocol` has about 21,000 lines, and we aimed for 10,000.** Its resize logic has fewer mechanisms than in the first version, but not fewer lines, and sick nodes,
  snapshots and the faster paths are new. [The journal](fewer-ideas.md) has the count, and what each mechanism was found to be worth.
