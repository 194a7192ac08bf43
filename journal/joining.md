# What a join asks of the file server

**The problem.** On [256 machines](where-the-time-goes.md#joining) with JOB on `sshfs`, the start took 71 s, and a newcomer up to 33 s. A join had been counted at 1,750 requests, which did not explain it.

**How it was counted.** Kestrel, stripped to 9.7 MB, on 64 nodes of one machine. Each had its own mount, host name and boot id, and its own `sftp-server` that logged every request. The caches of names were off. `strace` told which code made each call.

**What the earlier count had missed: `--trace`.** The machines ran with it, and that count without. `bellows node` refuses a trace that would overwrite a part of JOB. It compared each of 26 parts with each folder above the trace, and resolved both paths anew every time, for two paths. That was 2,600 calls.
We had suspected polling, locks and the ledger's start. None of them showed: a node of the start makes as many requests as a lone one.

| Requests, one run each | 64 start at once, for each | One joins 64 | Of those, reads |
|---|--:|--:|--:|
| Before | 6,520 | 6,750 | 1,019 |
| Each part is looked at once; a process reads the credentials once; the command opens the job once | 1,620 | 1,790 | 781 |
| The program is not opened again | 1,490 | 1,710 | 414 |

The three changes of the second row were not measured apart. By `strace`, the check of the trace was nine tenths of the calls that went.

- **The credentials** were opened 38 times, once for each TLS context and each connection to etcd. `net::Credentials` now holds their text. So a node also needs no JOB for them when it rejoins.
- **The program** was opened by `exec`, for its hash, for its symbols and by `libdw`. `sshfs` drops a file's pages at each opening, so it crossed 2.6 times. `bellows` now leaves it open at descriptor 49, and the node reads that, if it is the same file as `/proc/self/exe`. It crosses 1.1 times.
- **Sharing one mapping** among those readers came first, and left 2.5 times: `libdw` opens the file by its name, and `exec` had read a part already.

**The aim was a tenth, and this is a quarter.** What is left:

| Of 1,700 | What for |
|--:|---|
| 340 | The program, once, in pieces of 32 KiB. That is the limit |
| about 300, and it varies | Watching the other nodes' files for a beat, where locks do not show. It tells a running job from a snapshot of its volume. On a slow server the first look finds one |
| about 1,000 | 130 calls of 3 to 12 requests, as each part of a path is one. The history's head is read six times, and the settings five |

To go much lower, the coordinator would have to hand a newcomer what it now reads from JOB, and the checks against copies and restores would have to move there too.

**At rest** a node makes 12 requests a second in a young job of 64: its beat, and audits. That was not changed.

**Tests.** `tests/e2e/test_joining.py`. All three failed before.
