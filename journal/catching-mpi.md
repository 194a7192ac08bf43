# Catching up with MPI

Once [threads took the tiles](threads-take-tiles.md), one node was as fast as MPI, but several were not. As eight nodes of one core, the
flow example had 77 to 85% of its twin's speed and the elastic example 47 to 68%. Kestrel as four nodes had 63% of a plain loop's.
We had blamed encryption and uneven cores. Profiles and traces showed two larger causes, which we had not thought of. All the choices below stand.

The figures here are from virtual machines of 8 AMD EPYC cores that share their hosts. Times swing by a third between runs, so the variants took
turns, and where we could we counted processor time instead. [The benchmarks](../docs/benchmarks.md#speed-when-nothing-is-resizing) have the outcome.

## A checksum slowed the kernels threefold

Three quarters of the elastic job's time was in its kernels, and that alone was more than the twin's whole time, though both link the same object file.
In one process on one core, the grid took 1.3 s as one tile, and 3.7 s in any other cut, even as two.

Only a grid with several tiles has seams between them, whose points are hashed now and then. The hash library uses the processor's widest
vectors, and returns without clearing their upper halves. From then on, each instruction that was compiled for plain x86-64 has to carry those halves
along. C++ kernels escaped, since they are compiled for AVX2 and clear the registers as they return. Fortran's did not. One instruction
after each hash brought the 3.7 s to 1.5.

## A core that sleeps is given away

A thread that had no tile went to sleep after 0.3 ms. An MPI rank never sleeps. On a virtual machine the host gives a sleeping core to another tenant,
and on a busy host the flow job lost 27 to 31% of its time that way in two runs of three, where MPI lost 3 to 6%.

| A thread stays awake for | Flow as 8 nodes, busy host (s) | The same, quiet 32-core machine (s) | Kestrel as 4 nodes (ms a superstep) |
|---|---|---|---|
| 0.3 ms | 4.7, 7.0, 7.5 | 5.0, 5.4 | 110, 111 |
| as long as it has to wait | 4.4, 4.7, 4.7 | 3.7, 4.0 | 80, 93 |
| MPI, or the plain loop | 3.9, 3.9, 4.0 | 3.6, 3.7 | 65 |

**Chosen:** up to 0.1 s, but only on a node that has a thread for each of its cores, and for no longer than the thread has computed. So nodes that
share cores, and kernels that sleep, take nothing from anybody. The thread gives way to any other that wants the core.

Kestrel still moves between plateaus of about 70 and 110 ms, and so does the plain loop, less often. Both are bound by the memory's speed. In one trace,
one elastic node ran its tiles three times as fast as the rest. We think that the host puts several of our cores behind one shared cache, but we cannot see that from inside.

## The protocol's thread, on a core that is computing

| Change | The thread's time in a superstep | Kept |
|---|---|---|
| While tiles are waiting, look for messages only every 4 ms | Flow: 0.92 ms and 8 wake-ups, from 1.11 and 12. A 1 ms stencil: 0.20 ms, from 0.30 | yes |
| Only every 30 ms | Flow: 0.67 ms, from 0.75 | no: saves need prompt answers |
| Send faces when the border is done or 1 MiB is ready, and not every 2 ms | Flow: 8 wake-ups, from 9.5, and hardly less time | yes |
| Move a face into its message, and give an arriving message its room at once | Elastic: 2.16 ms, from 2.60, as the mean of nine runs | yes |
| Prefetch the rows of a halo that is filled from the same node | No gain in the copying's share, 11 to 14% of the kernels' time | no |

## How far to run ahead

A stretch cannot be cut short. Tiles cannot go back, and those far from a slow one are at its end already. So when supersteps suddenly grow long, a
release waits for the whole stretch. In the simulator, they went from 2 ms to 10 s just as a node was demanded back:

| | Until it was released, in 8 runs |
|---|---|
| 16 supersteps in a stretch | over 120 s in five, and up to 231 s |
| 4 | 30 to 119 s |
| 4, and no seed is taken inside one | 33 to 57 s |

A seed that was taken early in a stretch owed all the rest of it, and a busy receiver could pay that only when the deadline made the job stand still.
Four cost nothing that we could measure: a stencil took 0.95 to 1.02 ms a superstep, against 0.97 to 1.10 with sixteen. Letting a stretch last 0.5 s
in place of 0.1 s gained Kestrel nothing either (91 ms against 87, as means of eight runs). It is now 60 ms.

One message carries a stretch's output, which may be 24 MiB for each superstep, and the limit on a message was 64 MiB. We raised that to what the
largest such message needs, and a test builds it. To limit the output of a stretch instead would have made a program's failure depend on timing.

## Many threads

We expected the one lock to stop a node short of 32 threads. It does cap a node at one or two million tiles a second: a tile of 64 cells took 1.05 µs of
wall time on one thread, 0.32 on 8 and 0.44 on 32, as medians. Taking eight times as many tiles at once hardly helped (0.42). But default tiles are far too large
to meet that cap. On 32 threads a light stencil took 5.8 ms a superstep where 32 MPI ranks took 7.4, and the flow example 2.9 s against 3.2. So the lock stays.

## What is still missed

**Elastic as eight nodes of one core.** Each sends and receives 1 MB in every 10 ms, which costs its only core 2.2 ms: about a third each in the cipher,
in the system's sockets, and in our own copies and bookkeeping. MPI copies through shared memory. A channel of shared memory would avoid that, but only between nodes on one
machine, and there a single node already does without faces. We did not build it.

A save costs that job 0.35 s, and the first three come 6 s apart, before their cost is known. In two runs of six, tiles were also moved to balance the load, which cost 0.8 s and gained nothing.

**Flow as eight nodes of one core.** The protocol's thread takes 0.7 to 0.9 ms in each of four supersteps, of 32 ms in all. Tiles of whole rows, which leave a node two neighbours,
took a fifth off that, but the job gained only 2% (3.54 s against 3.62, as means of twelve runs).

**Kestrel as four nodes.** Traces show the mean time for a tile differing by up to 57% between nodes, for a whole run, and by three times between the two threads of one node. The plain loop and a single node share their work among
all cores, but four nodes wait for the slowest. The protocol's thread takes another 7%.

On one node, Kestrel's first 60 supersteps fell from 96% of the plain loop without saves to 78% with them. A profile showed the threads making room for the first save, which
happens once. We added a run of 300 supersteps, and publish both.

**Several sockets.** We still have no such machine.
