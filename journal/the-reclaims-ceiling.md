# The reclaim's ceiling

**The problem.** A survivor must take in 13 Gbit/s. From four cores to eight its rate hardly rose, and [cheaper bytes](cheap-bytes.md) did not raise it either. Is that the memory bus, or something in Bellows?
**The answer.** Both. With the kernels off the bus the rate goes from 8.3 to 11.9 Gbit/s, and without the pacing as well to 17.2. [Both have since been dealt with](a-drain-goes-first.md).

Nine nodes of 1 GiB become two, on 32 cores of an EPYC that has no AVX-512. Each survivor has its own cores. A rate is the eight shares that a survivor is owed, over the time from the request to the last release.
All this is from before drains ran side by side. The switches are in the commit 05ff5876.

## As it is

| | Gbit/s | Share of plain TLS streams |
|---|---|---|
| e699a4ad | 9.9 | 0.33 |
| With records and the new passes, and OpenSSL's cipher | 8.1, 9.9 | 0.27, 0.25 |
| The same, with no digest compared | 6.2 (under `perf`), 8.4, 9.8 | |
| And intel-ipsec-mb for AVX2, with no digest compared | 8.3 | |

Four more runs were cut off by our own time limit before they gave a figure, three of them while the cores waited for their host. A profile of e699a4ad at such a time gave 3.8.
So **no gain shows**, and the runs are too few to show a loss. Kestrel's kernels changed in between too. No such run was made on a processor with AVX-512.

## A survivor's time

Core-seconds for each GB that it is owed. One run each. *Off the bus,* a kernel spins for 0.15 s a GB and touches nothing, and so the answer is wrong on purpose.

| | Cores | Gbit/s | Supersteps meanwhile | Kernels | Lanes | Own copy | Protocol and checks | Idle | Lanes, waiting for a core |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| As it is | 2 | 8.9 | 8 | 0.49 | 0.78 | 0.27 | 0.18 | 0.10 | 0.48 |
| | 5 | 8.3 | 15 | 2.04 | 1.11 | 0.47 | 0.31 | 0.83 | 0.49 |
| | 8 | 6.8 | 29 | 5.10 | 1.25 | 0.68 | 0.58 | 1.76 | 0.69 |
| Supersteps held to 1.5 s while seeds cross | 5 | 10.4 | 10 | 1.49 | 1.05 | 0.64 | 0.26 | 0.48 | 0.54 |
| Off the bus | 2 | 9.9 | 6 | 0.50 | 0.75 | 0.21 | 0.15 | 0.01 | 0.47 |
| | 5 | 11.9 | 23 | 1.84 | 0.91 | 0.39 | 0.18 | 0.08 | 0.53 |
| | 8 | 13.8 | 31 | 2.63 | 0.85 | 0.48 | 0.19 | 0.45 | 0.62 |
| Off the bus, and every chunk granted at once | 5 | **17.2** | 11 | 0.88 | 0.93 | 0.37 | 0.13 | 0.03 | 0.75 |

The first and third rows have OpenSSL's cipher, and their host was short of cores.

1. **More cores go to the job, and not to the drain.** Supersteps run freely, and shadows replay each of them. With eight cores there were 29, and with two, 8.
2. **Those fill the bus.** A superstep took 0.3 to 0.45 s with five cores or with eight. By our count it moves 35 GB, which is about 90 GB/s. The same copy then costs two and a half times as much.
   Only off the bus does the rate rise with the cores.
3. **The pacing leaves cores to the kernels.** While seeds crossed, ten of a survivor's twelve to fifteen transfers were waiting for a grant, with 25 to 65 MB granted already.
   We infer that the window takes a lane's wait for a core to be a queue in the network. With no window, the lanes take the cores that they need. The protocol's thread is not the limit: it used a fifth to a quarter of a core.
4. **Fixed waits.** A second passes before the first seed, for the stretch to end and the coordinator to move. In the run of 8.3, one survivor then had nothing to ask for during 1.5 s, until the other had its seeds. In the save it took 16 to 20 Gbit/s.

## With 256 GB

With `--memory` at 10.9 first shares and a local disk, a survivor peaked at 2.14 of its new shares. The release took 14.4 s, or 4.8 Gbit/s, in one run. **At that rate the target's reclaim is late:** it would take 320 s.
The seeds were no slower. After the commit it took 8.7 s in place of 2.2, while it spilled and 32 supersteps ran. We did not find out which of those set its pace.

## What stands in the way

- A drain should come before the job when processors or memory are its limit, and only then: on a full link, to hold supersteps back wins nothing. A node already reports `slows_drain` when transfers take its kernels' time, and that could be the sign.
- The window should not count the time that a chunk waits for a lane's thread at either end. The kernel's timestamps on the sockets would leave it out.
- Separate machines share no bus, and a survivor with 64 cores needs three for 25 Gbit/s. So this benchmark probably understates them. That has not been measured.
