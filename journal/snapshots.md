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

## Left undone


- `export` writes on the threads of one machine, and not on the nodes.
- Shares are not paced, so on a network filesystem they compete with faces.
- `.every` picks cells and does not average them.

## A wrong file, from a manifest that was misread

After a loss, the coordinator looks for snapshots that were left half made. If it found one's manifest damaged, it put a blank in its place, expecting that whoever went on
would find the same damage. But the fault could be in its own reading. A healthy successor then laid out the file by the real manifest, and the nodes filled it by the blank. Two
of the simulator's first 50,000 seeds with snapshots and sick nodes published a wrong file in this way. Now a blank is never finished, and the coordinator believes in damage only
after three tries, each with a small file that does read back.
