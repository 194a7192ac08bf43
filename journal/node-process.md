# A node as a process

This entry is about a node as an operating-system process: which threads it has, how it leaves while a kernel is still
running, and when it gives memory back. One thread runs the protocol and its sockets, so that a message costs no hand-over,
and an idle node uses 0.05% of a core. That stands for the protocol's own messages. Tiles and their bytes have since been
taken off that thread.

## One thread for the protocol and the sockets

The protocol runs on the thread that polls the transport, so a message costs no hand-over. Everything
that can block runs in a pool, and comes back through one list and one eventfd. Signals ring the same
eventfd. Threads are made when first needed, and kernels run at a lower priority than this thread.

With a stand-in for the protocol that only wrote to the ledger and pinged a peer, an idle process had
2.3 MB of private memory and 19 MB resident, used 0.05% of a core, and had spent 41 ms starting.
In a real job of 16 nodes whose kernels slept through 4 s supersteps, each node had 3.2 to 4.3 MiB of
private memory and used 0.10 to 0.45% of a core.

## A lost wake-up

The report of the tutorial's job showed one superstep of 1.001 s among 20,000 of a few milliseconds, at a save.
We guessed at a lost packet, but there were no TCP timeouts, and with one thread it never happened in 5,000 saves.

A short kernel does not wake the protocol's thread while others are queued behind it. The thread asked about the
queue first, and added its result second. If it lost the processor in between, the last kernel could come and go,
and the result lay there until the next heartbeat. It now asks under the same lock. With `heat 1024` on two nodes
of three threads, on a busy machine, 32 supersteps in 100 s took a second before, and none after.

## Leaving

A kernel cannot be interrupted, and may refer to things on `main`'s stack. So a node that is released
while a task runs does not return from `run()`: it removes its scratch folder and exits there. With a
9 s task running, the process was gone 56 ms after it was told to stop.

A node that is fenced off does wait for its tasks before it joins again. Otherwise it would hold the
old tiles and the new at once, beyond `--memory`.

A node that is killed leaves its scratch folder behind. Each folder is locked by its node, and the
next node to start on that machine removes those that are unlocked and over a minute old.

## Memory

If malloc returns every large block to the system, each save faults its pages in again. If it returns
none, the process outgrows `--memory`. So it keeps them while a quarter of the memory and at least
1 GiB is free, and otherwise returns them at once. This is reasoning: the two settings have not been
measured against each other.
