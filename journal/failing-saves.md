# When a save fails

One flipped bit, or one full scratch disk, used to stop a job's saves for good, and with them its checkpoints and
releases. Now a failed save is made afresh, and a node that keeps failing says so itself and is retired if the others
manage the same work. A node with a full disk is gone 9 s after its first failure, with no rollback. This still stands.

## Who is to blame

The first design had the coordinator count failed saves against the node that the tally named. A node that counts its
own failures is simpler, and covers seeds as well as saves. Two guesses were wrong.

- **Three bad checksums in a row do not make a receiver sick.** The simulator flips up to three chunks at a time, and
  2 of 500 storms retired a healthy node. Damage may come from anywhere on the way, so it counts only once the same tile
  has come damaged ten times.
- **The first node to fail is not the only one.** A failed save was dropped at once, so with every disk full the
  slower nodes never had their try, and looked healthy. Two of three were retired. A failed save now stands for 2 s,
  and no more nodes are retired than there are healthy witnesses.

## Draining a node that cannot hold a copy

A drain's save has each leaver hold its tiles until their keepers have them. A leaver with a full disk failed that save,
and so could never leave. Its copy only makes the save safe sooner, so it now gives such a tile up, and the keeper pulls
from the new owner. A node that cannot even pack a seed cannot be drained at all. Waiting for that to time out took 90 s,
so it is counted as lost at once.

## A disk that hangs

A write that never returns cannot be cancelled. Each use of the scratch disk is made on a thread of its own, which is
left behind after 20 s. From then on a hang is only another way to fail, and needs no rule in the protocol.

## A save that does not fit

Survivors with no room for the tiles used to unpack them anyway, and were killed one after another. They now write the
save as a checkpoint straight from their copies. The job then recovers from that checkpoint like any other, which
brings in spare nodes, and suspends only if all of them together lack the room.

The limit was first that of the planner, four fifths of a node's memory. That stopped small jobs that had always run
well after a loss. It is now nine tenths and 16 MiB.

## Waits

A keeper that receives nothing for twice the failure timeout and 10 s fails the save. In 4 of about 860 regression seeds one chunk
took longer than that, and the job never saved again. The limit now doubles each time that it is reached.

## The last checkpoint needs no shelf

A checkpoint is written from copies, and with little memory those go to local disk. If that disk was full on every node, or on the only one, a job that had finished
could not write its result, though it had all of it in memory. Five of 60,000 simulated seeds with sick nodes ended so. We first meant to let those copies exceed
`--memory`, which takes four lines, but a job that was only being suspended could then be killed for it. Instead, once the usual tries have failed, a job that has
stopped writes straight from its tiles, one field at a time.
