# The ledger

The job records who its members are in etcd, and must not be fooled if etcd comes back with old data. So each write compares
a stamp that the writer makes, and not etcd's own revision number, which a restored etcd would give out again. No measurement
decided this: supersteps never wait for etcd, so its millisecond or two does not matter. This still stands.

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

## The data can be replaced, so nothing waits for it

A full JOB disk used to kill etcd, and with it every join, release and recovery. Three ways out were weighed:

- Reserving room in JOB does not work under a group's quota: what we free, another job takes.
- Keeping the data on the local disk always would make every resume on another machine start from an empty
  ledger, and lose the record just when a full disk also keeps it out of the history.
- Chosen: JOB while it has room, and the local disk otherwise. If etcd gives up there too, it starts empty.

We first meant to read the reason from etcd's log. That log is on the full disk, so the rule asks for no reason.

In a site's etcd, only compaction frees old revisions, and it is global: a client that watches from an older
revision gets an error. So a job compacts only where no key belongs to anyone else. Keys hang on a lease whose
id follows from the job's, so a killed job leaves one lease for a week and then nothing.

## Known limits

- Members are added as voters. Going from one to two, the ledger is away until the second has started.
- A lone member that loses its disk founds an empty ledger. It is for the protocol to notice.
- With two members, one that loses its disk cannot be replaced. Use one or three.
- etcd takes about 1.5 MB in a request. A longer record is [written in pieces](hundreds-of-nodes.md#a-record-too-long-for-etcd).
