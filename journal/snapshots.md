# Snapshots

A simulation's product is usually a series of pictures, not its last state. A program can now ask for some of its fields to be written
as it goes. This entry says how the files stay whole and exact while nodes come and go, and what that costs.

## Three ways to make one file from many nodes

| Way | Why not, or why |
|---|---|
| Each owner writes its tiles straight into one HDF5 file | One pass over the data. But a tile is thousands of short rows in that file, which network filesystems write badly, and neighbours share pages. The copy in memory must also be kept until the whole file is done. |
| A file for each node, and a virtual dataset over them | One pass too. But the files then depend on who owned what, a snapshot is no longer one file to copy, and older readers fail. |
| **Parts, as for a checkpoint; then each node fills a long run of one plain file** | Chosen. The data is written twice and read once. In return, deputies, checksums and the search for a sick mount come from checkpoints unchanged, any node can do any share, and the bytes are those of a run in one process. |

HDF5 itself only lays the file out, in memory, on the coordinator. The cells go in by plain writes, so no parallel HDF5 is needed. `export`
and a solo run use the same code on threads.

## What makes it exactly once

Saves wait for a snapshot's parts. That is the only new rule: whatever a rollback goes back to, each snapshot is either still ahead or
already on disk. A deadline is the one thing that overrides it, and never silently.

## What the simulator found

With `--snapshots` it compares every file with that of a serial run.

- A healthy node was called sick because its snapshot's write was queued behind its checkpoint's. A disk now hangs only if none of a node's calls returns.
- One full disk counted as three strikes against a node, one for each snapshot under way.
- A node whose scratch disk was full made the job roll back for every snapshot. Its copy now stays in memory.
- A rollback to an old save deleted the parts of a later snapshot, since its superstep would be run again. A second loss then took the job to a checkpoint beyond it. Those parts now stay.
- The `snapshot_lost` event was itself lost, when the disk was full and the coordinator left. It now goes through the ledger, up to 200 in a row.

A review found one more: a node that flipped bits as it filled its share gave a wrong file and no warning. Shares are now read back. On a network
filesystem that read bypasses the cache, as a client may write back the whole of a page that it has read, over another node's bytes.

## What it costs

Kestrel with 1 GiB of state on four processes of one thread, for 120 supersteps; a snapshot is 93 MiB. The machine was heavily loaded by other
work and had one local disk, so both of two runs are given. All six had the same digest.

| Snapshots | Mean superstep | Longest superstep | From asking until durable, median |
|---|---|---|---|
| none | 57 ms, 38 ms | 1.00 s, 0.14 s | |
| every 20 supersteps | 53 ms, 52 ms | 0.22 s, 0.12 s | 0.29 s, 0.33 s |
| every superstep, which is more than the disk can take | 267 ms, 204 ms | 1.39 s, 0.42 s | 0.99 s, 0.75 s |

Exporting all of it took 2.3 s and 1.6 s. ParaView 5.11 read the movies, with their times, bounds and ranges, through all three of its XDMF
readers. Only the plain "XDMF Reader" shows a field whose width comes last.

That check had missed one case. For a field with its width last on a grid of two dimensions, the index named four indices where the file has three, and
ParaView showed whatever was in its memory. We found it by porting a new code from the documents, and rendering its movies. They now match the files
for whole grids, slices, lines and coarsenings. The reader called "Xdmf3 Reader S" draws nothing when fields are staggered differently, so the documents name the plain one.

## Exports that many processes write

One process exported at 490 MB/s, which is 3.4 hours for 6 TB. Threads help only until that machine's link is full.

| Way | Why not, or why |
|---|---|
| Make an export a snapshot that the user asks for | The nodes already write those. But a job that is suspended or finished has no nodes, and a slow disk under the user's file would hold the job. |
| Deal the shares out to the nodes, and watch them | A second copy of what snapshots do about slow, dead and leaving nodes. |
| **Shares are empty files in a folder, and any process takes one by renaming it** | Chosen. A share is the same bytes whoever writes it, so nobody needs watching: the command writes whatever is left at the end. The protocol knows nothing of it, and `--with 'srun -N 32'` serves a job that is not running. |

`bench/export.py` exports 2.1 GB, with one core for each process. These are the worst and best of three runs, in MB/s, and every file was compared with the first.
[The runs](runs/round2-export.txt).

| Where the file goes | 1 process | 2 | 4 | 8 |
|---|--:|--:|--:|--:|
| Each process held to 100 MB/s by sleeps, as by a link of its own | 100 | 199 to 201 | 391 to 399 | 780 to 786 |
| One local disk | 276 to 693 | | 599 to 788 | 718 to 879 |
| Memory | 862 to 909 | 1,312 to 1,501 | 1,272 to 1,730 | 517 to 1,236 |

So writers add up where each has a limit of its own. On one machine they gain little, and we believe that is because Linux lets only one process at a time write to a local
file. **It has not been measured on a parallel filesystem,** which is what it is for. In a running job of 16 nodes the nodes wrote three quarters of the file, and it had the same bytes when one
of them was killed part-way. The command's 16 threads take 16 shares at once, so up to half a GB waits for its one link however many nodes there are.

## Left undone

- Shares are not paced, so on a network filesystem they compete with faces.
- `.every` picks cells and does not average them.

## A wrong file, from a manifest that was misread

After a loss, the coordinator looks for snapshots that were left half made. If it found one's manifest damaged, it put a blank in its place, expecting that whoever went on
would find the same damage. But the fault could be in its own reading. A healthy successor then laid out the file by the real manifest, and the nodes filled it by the blank. Two
of the simulator's first 50,000 seeds with snapshots and sick nodes published a wrong file in this way. Now a blank is never finished, and the coordinator believes in damage only
after three tries, each with a small file that does read back.
