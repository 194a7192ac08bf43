# A job on two real NFS clients

The history's fencing, and the writing of one file by many nodes, rest on how NFS caches. Both had been tested only against a model of it.
On two real clients, with NFS 3 and 4.2, the answer, the snapshots, the exports and the history were right at the first try. Two bugs cost time, and both are mended.
`./run test nfs` repeats it. This stands.

## The rig

| Option | What it shows | Why not, or why |
|---|---|---|
| A disk in memory that imitates a client | what we already believed | Both bugs lay outside the model |
| One guest, which mounts its own server several times with `nosharecache` | separate page caches | To the server it is one client, with one lease, and none can be frozen alone |
| **Three guests:** a server and two clients | delegations, leases, and a machine that stops with its cache | Chosen |

The guests run Debian's Linux 6.1 under QEMU 7.2. The server exports ext4 with `sync`, and also runs the ledger. Clients cache as by default; version 3 is mounted with `nolock`.
KVM hung on our host, which is itself a virtual machine, so processors are emulated. On six shared cores a round trip took 12 ms, and a stable write 70 to 76 ms. The failure timeout is therefore 30 s.
**No time on this page says how fast real NFS is.**

## The story

One node on each client runs `album`, with three snapshots every 12 supersteps. Both write shares of the largest. A follower of the history runs on each client.

1. An export of the running job.
2. The coordinator is released, and hands over to the other client.
3. The new coordinator's process is paused until the job has gone on without it. It wakes, is fenced off, and joins again.
4. The same with the whole machine of the next coordinator.
5. A suspension, an amendment on one client, a resume on the other with the ledger's data on NFS, and an export.

With both versions:

- The digest was that of a run in one process, and so was every byte of the 94 and 91 snapshots on the server's disk. Both exports matched the program's formula.
- All three machines read the same history. It began with all that either follower had printed, had no gap, and named each snapshot once. `verify` found no damage.

The scene that had [put zeros in snapshots](bugs/zeros-in-snapshots-on-nfs.md), with three mounts in one guest and writers that pause, now gave 4 right snapshots of 4.

## What went wrong

**[A share was taken for a hung disk](bugs/small-writes-were-taken-for-a-hung-disk.md).** The first form of the story had tiles of 24 cells a side, so writes of about 20 kB. No snapshot came for minutes.
From the drafts' numbers, in the thousands, we guessed that they were being laid out in an endless loop. That was wrong: the numbers count other things too. The client's counters showed a server that answered all the time.
The first snapshot took 348 s before the mend and 195 s after, with version 3. The host's load differed, so that is no clean measurement.
That form was too slow to run to its end. The test has tiles of whole planes, and a unit test covers the small writes.

**[A takeover waited for the dead machine's lease](bugs/a-takeover-waited-for-an-nfs-lease.md).** From election to verdict took 62 s with version 4.2, and 1.2 s with version 3. Since the mend, three takeovers with either took 1.2 to 2.0 s.

## What is left

- **Each write to a snapshot takes about seven round trips, one after another.** For 4,187 writes, version 3 counted 17,466 `GETATTR`, 4,604 `FSSTAT` and 4,923 `READ`, with some for the history among them.
  The read-back opens the file for each piece, and its direct read flushes that piece alone, as a stable write. One sync and one opening for each batch should leave one trip a piece. That has not been tried.
- With version 4, to replace or remove a file that a dead machine has read waits for its lease, 90 s by default. The takeover no longer does so. Clearing up, or a new `movie.xdmf`, may.
- A coordinator's batch must reach the server before it looks for a successor. We read the code as ensuring that through the batch's read-back, whose `fstat` makes Linux flush. The pauses were not aimed at that moment.
- Not tried: a restart of the server, a server other than Linux's, write delegations, Slurm's leader, an export `--with` other writers, and Lustre.
