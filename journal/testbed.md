# The testbed, and making MPI a fair rival

Benchmarks need 1,000 nodes with slow links on one machine, and an MPI program that is a fair rival. Each node gets a network
namespace with a capped link. We tuned the MPI program until it was 15% faster than our first version of it, which would have
flattered Bellows by as much. This still stands.

## The testbed
It has to hold 1,000 nodes, share a machine with other work, and leave nothing behind.

- **Namespaces have no names.** The driver holds them by descriptor, and each run is the first process
  of its own PID namespace. Named ones would need a clean-up that a SIGKILL skips.
- **Switches route.** A bridge has at most 1,024 ports and floods every address lookup to all of them.
  We did not measure a bridge. Building 1,000 nodes takes 8.9 s on a busy machine.
- **Congestion control is set on the routes,** so no setting of the host changes.

## MPI
The first version cut all three dimensions and computed a rim while halos travelled, as textbooks do.
Median superstep, 4 GiB on 16 ranks over loopback TCP, two runs each, with other work on the machine:

| Version | ms |
|---|---|
| 4 x 2 x 2 blocks, a rim of 16 cells at the ends of rows | 105, 116 |
| the same with a rim of 8 | 106, 111 |
| the same with slabs of 16 rows | 110, 122 |
| 4 x 4 x 1 blocks with whole rows | 96, 92 |

The rim at the ends of rows is a second pass over memory. Rows now stay whole on up to 32 ranks.
Against the first version, Bellows would have looked 15% better than it is.

For a grant in dribs, MPI is relaunched once, after the last. One relaunch loses about 2,300
node-seconds from 64 to 128. The whole of the dribs scenario lost 4,195, so a second relaunch would
cost more than the idle time that it saves.

A deep shrink is cheap in node-seconds for MPI: 1,129 from 64 to 14, with a stall of 47.6 s. Its
leavers write in parallel and go after 12 s, and only 14 nodes wait for the slow read.

## A busy machine
The first full runs had supersteps of 7 to 8 s at rest, where 4 were asked for. We blamed the bulk
lane's use of the processor, and `nice` did not help. The cause was that Linux shares busy cores by
session, and all nodes were in one. With a session for each, supersteps took 4.1 s on a machine that
was 99% busy. Each run now reports how busy the machine was.

## What a saved byte costs the processor
16 nodes at rest on 72 Mbit/s links, through two saves, on a busy machine. One run each.

| Bulk lane | Processor seconds | Saved in a superstep |
|---|---|---|
| chunks of a third of one sender's window, down to 4 KiB | 82 (under `perf`) | 404 MB |
| chunks of a third of all the receiver's windows, with rests | 66 | 397 MB |
| the same with a target delay of 10 ms, not 5 | 59 | 389 MB |

We guessed that the windows held the rate at three quarters of the links'. They did not. A log showed
that a receiver often had only one sender at work: its six pulls were waiting for busy senders' slots.
Twelve pulls and twelve slots gave 96 MB/s, against 87 with twelve pulls and four slots in a run beside
it. That is near the noise. A node still wakes 700 times a second while it saves, and uses 0.13 of a
core. No one function stands out in the profile.
