# Checkpoints, the shelf and export

This entry collects decisions about copies on disk: which checkpoints to keep, what to do when the disk fails during a
recovery, how saved copies spill from memory, and how to write a checkpoint without delaying the job. The number that
mattered most: written at full speed over the nodes' own links, a checkpoint stretched a 2 s superstep to 6.6 s, and written
in small timed pieces it added 0.007 s. Most of this stands. What happens when one node reads or writes badly was [redesigned
later](checkpoint-faults.md).

## Which two checkpoints are the newest?

Those that have come furthest. At first age went by term and serial, for fear that after a rollback each
new checkpoint would be deleted in favour of two that the job could not use. Recovery was later changed to
pick by step, and nobody changed the pruning. So two checkpoints written after a rollback deleted one that
had come further, and had been reported as durable. The simulator's checker had the same blind spot. Once it
remembered the furthest, and looked in the folder at each report, 18 seeds of 10,000 failed.

The fear was groundless: a checkpoint that fails to verify is condemned, and then does not count. The order
is now in `store::Checkpoints` alone. A publisher keeps its own as well, since it is about to report it, so
there can be three for a while.

## A disk that fails during a recovery

Found by reading, after millions of seeds had not: the simulator's disks filled up and lost bits, but never
refused a read. Any error while restoring counted as damage. So a hiccup of the shared disk condemned one good
checkpoint, then the other, and within a second the job began again from step 0. A test with real processes
confirmed it.

Now only bytes that were read and are wrong condemn a checkpoint. For other errors there were three choices:

| | A hiccup | A bad sector |
|---|---|---|
| Pass over it at once | loses work for nothing | goes on |
| Wait for ever | loses nothing | needs an operator |
| Try for a minute, then pass over it, and leave it on disk | loses nothing, if it is shorter | goes on after a minute |

We took the last. If the folder cannot even be listed, the job waits with no limit, since it cannot know what
it would give up.

The simulator then got `--failing-disk`, and 1 of its first 12,000 storms found a second case. The coordinator died
just as it reported a save, and its successor could not read the history, so it went back to the save before. Taking
the newest complete save would not do, as its output may never have been written. The successor now waits for the
history, for a minute at most, and only if some node has such a save. The next 25,000 storms passed.

Four more, of 140,000, had a ledger that was wiped or restored while the history could not be read. A newcomer then believed the
ledger and took over, in one case starting the job afresh beside its live members. We first left that as too unlikely, having seen only
its mildest form. Now a node that is joining takes no term until it has read the history.

The end had the same flaw. After three failures, a second in all, a job finished without its final state: three days' work
for a hiccup. Waiting for ever would hold hundreds of nodes for a full disk, so it now waits a tenth as long as it ran.

## A deposed coordinator

Its `publish` or `abandon` can run at any moment of its successor's. `abandon` leaves a mark and then
looks for a manifest. `publish` writes the manifest and then looks for the mark. One of them must see the
other.

The tests run each action at every disk call of the other. They failed on the first version, in both
races: a publisher that lost the race reported it, but left a manifest with no parts in the listing. It
now takes its manifest back. Pruning had the same race with a late publisher, and now abandons leftovers in
the same way.

We then removed five safeguards one at a time. Four were caught: the file's fsync, the folders' fsync,
deleting the manifest durably first, and the mark. The fifth stops a late publisher from pruning at all.
It matters only if two deposed coordinators publish at once, and no test covers that.

## The shelf: one file for each blob

Spilling 512 MiB and deleting it again, in MiB/s. Two runs on a busy VM, with no fsync:

| Blob | A file each | Appended to eight files |
|---|---|---|
| 32 KiB | 421, 200 | 2238, 773 |
| 256 KiB | 1916, 1186 | 2720, 1569 |
| 4 MiB | 332, 488 | 318, 1947 |

Few files are faster, up to five times for small blobs. We kept a file each all the same. Blobs die at
different times: a field that never changes outlives thousands of saves, and would pin its whole file
unless we compacted. Small blobs come with small states and slow links: the scaled testbed brings in
9 MB/s. This is worth another look if a site has fast links and tiny tiles.

With a budget of 32 MiB the process peaked at 47 to 56 MiB. Reading the history, the same program needs 14.

## A copy that nothing reads

A keeper never reads what it keeps, and a field that never changes is shared from save to save. So a spoiled
file could lie there for days, and one loss would then cost a checkpoint. A test that empties one node's
spill files and waits gets no warning at all without the scrubber.

The scrubber checks only fields older than its last round, since the others are about to be replaced. It
rests 100 times as long as each tile took, and 20 s between rounds.

We considered fetching just the bad field and mending it in place. That needs a pull that outlives a save,
and a way to give up when the other copy is bad too. A disk that has spoiled one file has probably spoiled
more. So the node distrusts all its copies, and the coordinator saves again at once.

## Pacing the parts

Between real machines, checkpoints on the nodes' own links had stalled supersteps for 4.8 s. The testbed can
now mount the checkpoints' folder in each node over `sshfs`. Our first guess was that this alone would show the
stall. It did not: on a flat network, and behind 8:1 uplinks with 20 ms queues, unpaced parts cost a
superstep 0.13 s at most. It takes a deep queue that several nodes share. One run each of
`file-server-racks`, on an 8-core virtual machine:

| | Supersteps of 2.05 s | A checkpoint every |
|---|---|---|
| unpaced | up to 6.6 s in the second checkpoint; in the third, a healthy rack was evicted | 23 s, at first |
| paced | at most 0.007 s longer | 24 to 27 s |

A rate alone would not do, since the page cache saves the bytes up and sends them in one burst. So each
piece is synced before the next is written. Its delay beyond the least ever seen is the queue that a halo
would meet, and pieces are sized to keep that at 10 ms, or 2.5 ms during a resize. While the node has seeds
or saves to send, the part trickles.

A busy file server looks just like a queue. Probing a peer would tell them apart, at the price of a second
protocol. We set a floor instead: a part goes fast enough to be done in about five minutes. A part on a local
filesystem, or for a job that has stopped, is not paced at all.

The price is that a checkpoint which meets a resize takes longer: 44 s against 21 s in `file-server`. NFS and
Lustre have not been tried.

## Export

Datasets are chunked by the size of the largest tile. Uneven tiles then straddle chunks. With HDF5's
default cache of 1 MiB that was slow, so each field gets 20 MiB:

| Grid, one float field, 512 tiles | Default cache | 20 MiB |
|---|---|---|
| 512³ | 1.5 s, 19 MiB of memory | 1.4 s, 38 MiB |
| 515³ | 6.7 to 9.2 s, 18 MiB | 0.8 s, 46 MiB |

Uneven tiles of over 20 MiB a field would be slow again.

When a file cannot grow, HDF5 1.10 fails to close it and then crashes in its exit handler. The export
turns that handler off. Without that, the test of a full disk ends in a segmentation fault.

ParaView 5.11 read the XDMF index with its XDMF 2 and its XDMF 3 reader. We compared every value, for 1, 2
and 3 dimensions and all ten numeric types. That was done once, by hand: ParaView is too large a package
for the test suite.
