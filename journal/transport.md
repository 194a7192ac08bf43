# The transport

All traffic between nodes is encrypted, and a node must send gigabits a second while it computes. We drive OpenSSL directly,
in large batches, which took 15-24 µs for 16 KiB where Asio's own stream took 30. That still stands, and so do one-way
connections. The faster cipher described here was removed as a risk to security.

Figures are from `build/bin/transport-cost` on a shared 32-core AMD EPYC virtual machine, with a load
average near 18. They are processor time for sender and receiver together, on loopback.

## TLS without Asio's stream

A node must move 2.3 Gbit/s while it computes, and a thousand nodes on one machine must send 100,000
chunks a second between them. Asio's `ssl::stream` makes a system call for each 16 KiB record, and
keeps buffers for each connection.

We drive OpenSSL as a transformer of bytes instead. One read or write carries up to 128 KiB, and all
connections share one set of buffers. Three alternating runs, for 16 KiB sent 16 at a time:

| | µs for 16 KiB |
|---|---|
| `ssl::stream`, bare bytes, no framing or parsing | 30.3, 31.5, 30.2 |
| ours, with framing and Protocol Buffers | 24.4, 19.6, 14.8 |
| ours, authenticated and then plain | 5.7, 4.7, 4.3 |

The choice was made first and measured afterwards. The gain is real but less than twofold in most
runs, because the cipher is most of the cost. Batching matters as much: the same chunks sent one at a
time cost 22 to 34 µs. An idle connection takes 38 KiB for both ends, and opening one 1.3 to 2.1 ms.

One thread therefore carried about 7 Gbit/s each way at once. That is enough for our tests and not
for a 25 Gbit/s link. More threads for the bulk lane, kernel TLS, or UCX behind `Transport` would be
the next step. None has been tried.

The cipher is two thirds of that cost. OpenSSL 3.0 ran AES-GCM at 2.9 to 4.1 GB/s on these processors, and ChaCha20
at 3.8 to 4.3, which was not worth a change. The kernel that we had was built without TLS.

## A wider cipher

**This no longer stands.** The provider was deleted: it called functions that the library does not declare, in the one place where
a mistake is a hole in the job's security. The speed now comes from more threads.

These processors can run AES on 512-bit vectors, which OpenSSL 3.0's AES-GCM does not use. Intel's Multi-Buffer library ran it at 8.8 GB/s,
where OpenSSL managed 2.0 on the same busy machine. OpenSSL's AES-OCB reached 4.3, but TLS 1.3 lacks it, and we would not write
a record layer of our own. So we gave OpenSSL that library's cipher as a provider. On a quiet machine, alternately:

| 16 KiB, 16 at a time | µs |
|---|---|
| OpenSSL's cipher | 15.5, 14.9, 18.0 |
| the wide one | 6.9, 7.6, 7.6 |

One thread now carries 13 to 17 Gbit/s each way. The price is 4.5 MB in each program, 2 ms at its start, and six functions that the
library exports but does not declare, since its own dispatcher would link 12 MB. A test compares the two ciphers byte for byte.
It is left out with OpenSSL 3.1 or later, which should not need it. We have not tried that.

## A connection goes one way

A node sends only on connections that it dialled. Two nodes never have to agree which of two crossing
connections to keep, and a loss is always seen by the one who knows what was lost. It costs twice the
connections.

When a connection breaks, the sender dials once more before it reports. A refusal, or an answer from
another id, means GONE, and the protocol need not wait for a timeout. With real processes, a peer
reported GONE 7 ms after a SIGKILL, while sending nothing (one run).

The kernel repeats a lost SYN only after a second, which is more than a resize may stall. So a dial
that is not heard in 0.1 s is made afresh, with twice the patience each time. This is a precaution:
no stall had been traced to it.

## Serving sockets by priority

Asio only says which sockets are ready. The reactor then serves control, halo, bulk and handshakes in
that order, a bounded number of each. When 300 node processes dialled one at the same moment, all had
their answer after 0.75 s, none failed, and that one grew to 14 MB of private memory.

## What failed

The acceptor at first closed on a bad certificate without sending its TLS alert. In TLS 1.3 the
dialler has finished its handshake by then, so it saw only a closed connection, and dialled again
until its timeout. The test with another job's credentials hung on this. The alert is now sent.

AddressSanitizer found Asio 1.22 calling `free` on memory from `operator new`. It picks its allocator
from a macro that depends on which header a file includes first. The build now makes that choice.

## Encryption on a quiet machine

`build/bin/transport-cost` measures processor time for sender and receiver together, on loopback.
These are the medians of three runs on one core of a quiet virtual machine.

| Messages | Authenticated only | Encrypted |
|---|---|---|
| 100 B, one at a time | 7.8 µs | 10.0 µs |
| 16 KiB, one at a time | 8.5 µs | 19.4 µs |
| 16 KiB, 16 at a time | 3.6 µs (36 Gbit/s) | 15.5 µs (8.4 Gbit/s) |
| 1 MiB | 285 µs (29 Gbit/s) | 1,122 µs (7.5 Gbit/s) |
