# The ledger

## Two keys and one transaction

The protocol needs one value for each job, and a compare-and-swap. Comparing etcd's revision would be
the usual way, but a ledger restored from an old copy hands out the same revisions again. So the swap
compares a stamp that the writer makes, kept in a key beside the value.

A swap that fails gives back what the ledger holds. That makes it safe to repeat on another member:
if the first try did take effect, the second finds its own stamp. Each try gets 1.5 s.

We use etcd's JSON gateway through libcurl, not gRPC. It is written to only around a resize or a
recovery, and supersteps never wait for it, so a millisecond or two more does not matter. We did not
build the gRPC client to compare.

## A private ledger

Each member publishes its URLs in a file of its own under `JOB/ledger`, and clients list the folder
again after a failure. Ports are drawn from 20000 to 32000, below those that the kernel hands out, so
that no outgoing connection takes a member's port while it is down.

A member with no data is always a new member. If etcd knows one of that name, it is removed first, so
that it cannot vote twice in one term. `tests/unit/ledger/etcd_test.cpp` does this to a real etcd: it
builds three members, stops one, wipes it, brings it back, and then kills another. That takes 12 s,
as etcd refuses a change of members until all have been in touch for five seconds. One member alone
starts and answers in about half a second.

## Known limits

- Members are added as voters. Going from one to two, the ledger is away until the second has started.
- A lone member that loses its disk founds an empty ledger. It is for the protocol to notice.
- With two members, one that loses its disk cannot be replaced. Use one or three.
- etcd itself refuses to start from a disk that was rolled back. Delete `JOB/ledger/NAME/` and start
  the member again.
- etcd takes about 1.5 MB in a request. A longer record is [written in pieces](hundreds-of-nodes.md#a-record-too-long-for-etcd).
