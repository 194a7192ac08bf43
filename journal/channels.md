# Channels

## The problem

Every face passed through the protocol's thread at both ends: into a Protocol Buffer, into `Post`'s queue, through the cipher and the socket, and back. Two nodes of 8 threads swapped 0.63 to 0.70 GB/s.
A full-sized node of Kestrel has 67 MB of faces in a superstep of 0.1 s, so that thread would have been as busy as the kernels. And each small face cost two handovers between threads.

## The options

| Way | |
|---|---|
| Faces as chunks on the bulk lanes | Threads that scale, but still a handover at each end, and a grant. Faces would queue behind tiles |
| A new reliable lane, with its own resending and its own suspicions | A second copy of `Post`, `Link` and the speed test, which took many bugs to get right |
| A broken channel ends the stretch in a rollback | Today a reset costs nothing, and tests ask for that |
| **A short cut that gives back what it cannot deliver** | Chosen |

A face's content follows from its tile, side and step, so it may arrive twice and in any order. A channel therefore promises only that a face arrives or is given back, within about a second.
The protocol then sends it as a message, as it does while a channel is being dialled. So a cut, a crawl or a death is found by the code that found it before, a second later at most. A link on which a superstep's faces take
over a second is one that the protocol's thread can keep up with. A leaver takes back all that is unacknowledged, and has it confirmed as before.

## Who does the work

A channel belongs to no thread. The sender seals its own faces while they are in its cache, and writes until the socket is full. A compute thread that has no tile polls for what has come.
Threads of the set's own sleep on the same `epoll`, for when all others compute. While every compute thread is awake and one has polled of late, they sleep on a timer instead, or each packet would wake one.

A channel carries both ways, so that TCP's acknowledgements ride on data. A second is dialled when the first holds 512 KiB, up to eight.

The simulator has its own `Channels`, which reorder and repeat faces. They are on, except with `--no-channels`, which CTest gives to the campaigns and seeds from before them. With channels, 3 of those campaigns' 17,000 seeds [break a check](bugs/stalls-and-waits-in-fresh-seeds.md).
A node with several threads and long kernels sends its small faces as messages, so many seeds of the default mix never use a channel. `--open-orders` and `--skewing` do.

## Figures

`bench/run_limits.py large-faces`: two nodes of 8 threads on a quiet EPYC of 32 cores, over loopback TCP, encrypted, with saves on. GB/s each way, three runs.

| | |
|---|---|
| As messages | 0.63, 0.64, 0.70 |
| Channels | 2.51, 2.58, 2.66 |
| With spare bytes | 2.59, 2.75, 2.80 |

Two nodes of 4 threads had already reached 2.3, on a busy machine. `malloc()` gave the faces' pages back in each superstep, and each new face was zeroed. `base/spare_bytes` keeps them, which gained little: why eight threads do no better was not found.

## Fewer passes, and shared memory

In a profile of two nodes of 4 threads, `memmove` had 28%, the cipher 13% and the kernel's copies and page clearing 10%. No thread was idle, so only fewer passes could help.

- **A record is opened straight into its face,** if it lies wholly within that. With no encryption, `recv()` writes there.
- **Nodes of one host use two rings** in a `memfd`. The dialler offers it in the channel's first word, and the other end opens it through `/proc`, once the link's name has shown it to be that one. If anything refuses, the channel stays TCP.
  The socket remains, to tell of a death and to wake a reader that has asked for that. Under a watch nobody asks, so a vote costs no system call.

| Way within a host | |
|---|---|
| `process_vm_readv()` | One copy less than rings. But Yama forbids it on many systems, and small faces would gain nothing. Not built |
| Faces gathered straight into shared memory, and scattered from there | Two copies less. But a face could then not be given back, nor its memory reused, while a peer that hangs might hold it. Not built |
| Rings wherever two nodes can share memory | Tests and benchmarks that shape or cut the network between `--host-id`s would have measured nothing |
| **Rings between nodes with one host and one address** | Chosen |

`bench/run_limits.py large-faces`, with two nodes of **4** threads on a Xeon whose other cores were busy. GB/s each way.

| | Passes over a face, with the kernel's | Measured | At 10 GB/s for a core and a pass |
|---|---|---|---|
| As before | 8 | 2.38, one run | 5 |
| Opened in place | 7 | 2.81, 2.57, 2.75 | 5.7 |
| Rings (`--one-host`) | 5 | 4.37, 3.89, 4.19 | 8 |

Nodes of 8 threads were not timed again. With rings, the median reducing superstep on 8 nodes went from 48 µs to 18.

## What stands in the way

- A face is gathered into a buffer and scattered from one, since a channel must be able to give it back, and a halo may still be in use when the next face comes.
- One face takes one channel, so a node with very few, very large faces has few threads at work on them.
- In a resize, what is forwarded to shadows still goes as messages.
