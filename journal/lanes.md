# Lanes

Every byte of a save or a seed used to pass through Protocol Buffers on the protocol's one thread. Now the protocol hands a transfer to a
`Carrier`, whose lane threads send from pinned tile memory and receive into its final place. The first save of 4 GiB a node took 4.3 s,
where the review of the old path had found 68 s. This still stands. The lines are in `bench/results/round2-bulk.txt`.

## Pins

A save takes a reference to a tile's buffer. Whichever thread is about to rewrite a pinned buffer takes another from the pool first, so
the boundary copies nothing. The pool matters more than we expected: a fresh page costs about 0.9 core-seconds a GB to zero here, and 3 s
on the benchmark machine.

## The floor

A window that yields to delay starves on a link that halos fill, because their own bursts make the queue. The old code made no save in 400
short supersteps. A flow now keeps 40% of the link whatever the delay, and up to 80% as a deadline nears. With halos at 82% of the
link, a save took 2.3 times the wire's need and a doubling 2.9 times. At half the link's rate they took 2.5 and 3.5 times.

The first floor was a share of each node's link. Behind uplinks at 8:1 a rack's floors added up to more than its uplink, and saves
stretched supersteps of 2.2 s to between 8 and 19 s. Flows between racks now share the floor of one link, unless the halos are seen to get more.

## The budget

The coordinator compares the supersteps that a save overlaps with the others, and takes the middle cost of the last three saves. Noise can
hide a cost, so it is never taken for less than the processor time that the bytes needed.

## What is still short

| Target | Measured | Bottleneck |
|---|---|---|
| Saves at 80% of plain TLS streams | 58% at 4 GiB a node, 86% at 768 MiB | The lanes idle for a quarter of the time: the next save is ordered once the last is whole, and pinned a superstep later. |
| 1.5 core-seconds a GB seeded | 2.8 and 4.6, where plain streams took 1.6 and 2.2 | Fresh pages at the newcomer, and hashing in a pass of its own. |
| 200 of 256 back in 90 s | 189 s, projected from 9 nodes of 1 GiB | Fresh pages, and fixed pauses that the projection multiplies. |

On a busy machine, four lanes carried 8.3 Gbit/s and one lane 2.7. A node of 512 MiB held 3.3 to 3.35 shares at rest, and 5.35 for about
4 s around each save. That machine was too noisy to show what default saves cost, and no full-size run of that has finished.

A save still holds up a superstep when the pool is cold, because the threads that compute then touch fresh pages: 3.1 s was seen once on a
virtual machine with 1 GiB a node. Filling the pool in the background before the pin would hide that. Behind uplinks at 8:1, a doubling no
longer stalls for saves, but it took 148 s where `9af6f78` took 102 to 117, and no save became whole during it or in the 30 s after.

**A wrong guess: that keeping the spares would cure it.** We ran the `tour` scenario at half size on six 8-core virtual machines, three with spares
kept for 3 s and three for 5 minutes. Each node had one core. On 3 nodes of 0.7 GB, the worst superstep of a save at rest took 6.4, 6.5 and 8.2 s in the first
case, and 5.1, 8.8 and 8.9 s in the second, against a usual 2.2 to 2.8 s. So the spares still go after 3 s. The likely reason is that each of those saves
needed more memory than its node had ever held, so that there were no spares to keep. We have not profiled it.

The sender's right of way and the size of a checkpoint's pieces are still apart from the window and its floor.
