# What a site really has: its kernel, etcd, OpenSSL and limits

**Problem.** Bellows was built and tested on one kind of machine. A reading of its calls against the manuals of Linux, etcd and OpenSSL found four places where it counted on more than a site has, and a public report gave a fifth.

## Linux before 6.15

The two options for quick retransmission are refused there, and that was silent. A node now says so in its log. `heat 256 600` ran on two nodes whose loopback dropped 1% of its packets, three times with the options and three times with both refused by a preloaded library, on a busy machine:

| | All 600 supersteps | The worst one |
|---|---|---|
| With the options | 0.80, 0.99, 1.23 s | 30 to 34 ms |
| Without | 1.39, 1.49, 1.95 s | 207 to 221 ms |

So an older kernel stays well within the stall budget for single losses. How late a link comes back after a partition, when the wait between tries is not capped, was not measured.

## A closed connection

A dialled socket has a timeout of 25 days, since its `Link` decides when to give up. That outlived `close()`: a socket still resent to a silent peer after 181 s. It now gets 30 s as it is closed.
A reset would free it at once, but would drop a leaver's last messages. The sockets of a node that is killed keep the long timeout, until their peer answers or the kernel runs short of orphans.

## etcd's memory

etcd keeps 5,000 entries for members that lag, whatever `--snapshot-count` says, and each of ours is a whole record. Records of 50 kB took 680 MB, so the largest job's would have taken over 10 GB.
It now keeps 16, and takes a snapshot after 100. With records of 200 kB its heap peaked at 66 MB over 800 writes.

The flag exists from 3.5.14 on, and has another name in 3.6. Debian 12 and conda-forge both have 3.4. Its configuration file is read straight into the structure that has the field, so 3.4 gets one.
The file's defaults are not all those of the flags: the JSON gateway is off. Only 3.4.23 was run. The flags of later versions were checked against their source. From 3.5.0 to 3.5.13, or in a folder whose path is not UTF-8, etcd still keeps 5,000.

## OpenSSL in FIPS mode

Only X25519 was offered. P-256 now follows it, and stands alone where OpenSSL does not know X25519. It was not made the only one, since it did 11,800 exchanges a second against 20,800. No FIPS provider was at hand to run.

## `ulimit -v`

A node took the machine's memory for its own. With a limit of five shares every save failed, and the job blamed the program. `--memory` alone did not help, since the limit also counts what is mapped and never touched:

| What | Now |
|---|---|
| Libraries' code | Measured at the start, and taken off |
| A stack for each thread | Taken off, for the node's compute threads and lanes, and 32 more |
| Malloc's eight arenas of 64 MiB | One for each 2 GiB of the limit |
| The pool's slabs of up to 64 MiB, which one block keeps mapped | At most a thousandth of the limit, or one block |

`--memory` is at most seven eighths of the rest, so saves spill as under a control group. `ulimit -d` is treated alike. The limit is each process's own, so the nodes of one `run` do not divide it.

**Tests.** `TransportTest.AClosedConnectionDoesNotGoOnSendingForWeeks`, `EtcdTest.APrivateLedgerDoesNotKeepOldRecordsInMemory`, `Tls.APeerThatHasOnlyP256IsAnswered` and `test_saves_spill_under_a_limit_on_the_address_space`.
