# Lanes

Every byte of a save or a seed used to pass through Protocol Buffers on the protocol's one thread. Now the protocol hands a transfer to a
`Carrier`, whose lane threads send from pinned tile memory and receive into its final place. The first save of 4 GiB a node took 4.3 s,
where the review of the old path had found 68 s. This still stands. The lines are in `journal/runs/bulk.txt` and `round2-bulk.txt`.

## Pins

A save at first took a reference to a tile's buffer, and whichever thread was about to rewrite it took another from the pool. That stalled
supersteps where fresh memory is slow. [Making room for a save](room.md) tells what replaced it.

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
| Saves at 80% of plain TLS streams | 66 to 78% at 4 GiB a node | The lanes idle for a fifth of the time. The next save is ordered once the last is whole, and little crosses until most tiles have been copied. |
| 1.5 core-seconds a GB seeded | 2.3 to 4.6, where plain streams took 1.4 to 1.6 | The streams alone use the whole allowance, and touch no fresh page. |
| 200 of 256 back in 90 s | 155 to 239 s, projected from 9 nodes of 1 GiB | The projection multiplies a release of 7 s, pauses and all, by 22. |

**More lanes carry more.** At 4 GiB and 8 threads, 4 lanes carried 7.6 Gbit/s each way, 8 carried 11 and 16 carried 14, in one short run each whose
answer was not checked. So the default rose from 5 lanes to 8, one for each thread. Sixteen would meet the aim on that machine, but only by using cores that a real
node of 8 threads does not have.

**Where the processor time goes.** In a profile of saves on 8 cores, a GB took 1.85 core-seconds at both ends together: 0.6 for the cipher, about 0.45 in the kernel's
sockets, 0.3 for copies, 0.1 for hashes, and the rest in TLS and the protocol. Decrypting straight into place would save perhaps 0.05, so we left it. In a doubling that cost 4.5, fresh pages were 2.6
and all else 1.9. On the 32-core machine, whose memory had been touched beforehand, a doubling cost 4.4 all the same, and we could not profile there.
Sixteen threads of kernels were streaming through memory beside it, and the plain streams run alone, but that is a guess.

**The deep reclaim** took 5.8 s in a run whose supersteps we looked at. Seeds crossed for 2.8 s, at a rate that rose from 3 to 18 Gbit/s. Nothing crossed for about a second, and then the save came in at up to
28 Gbit/s. A full-size reclaim would spend most of its time at the higher rates, but we have no machine on which to show that.

**The floor got worse, and we do not know why.** Run in turn on one machine, `306b46d` saved in 2.4 to 2.6 times the wire's need and `556c010` in 2.8 to 4.2. Between them, faces
moved from BBR to CUBIC while tiles stayed on BBR, which is our first suspect.

The sender's right of way and the size of a checkpoint's pieces are still apart from the window and its floor.
