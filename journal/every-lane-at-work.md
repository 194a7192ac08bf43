# Every lane at work

**The problem.** A survivor of a deep reclaim took in 0.38 to 0.48 of what plain TLS streams carry. The target is 0.5, and the aim 0.7.
**The choice.** On a fast link each transfer gets a chunk before any gets two, a sender's connections go to different lanes, and lanes read and write 512 KiB at once.
**The number.** 15.4 to 17.9 Gbit/s, and 0.52 to 0.56 of plain streams, where fbab8264 had 11.1 to 13.5. Three later runs gave only 13.9 to 15.6. **The aim is missed.**

Nine nodes of Kestrel with 1 GiB each become two, on 32 cores of an EPYC without AVX-512. Each survivor has five cores. A rate is the eight shares that it is owed, over the time from the request to the last release.

## Where a survivor's time goes

Core-seconds for each GB owed, by the scheduler's counts. The parts of fbab8264 are by `perf`, in one run.

| | Least | fbab8264, three runs | With these changes, three runs |
|---|--:|--:|--:|
| Lanes: the cipher 0.45, the socket's copy 0.15, storing and hashing 0.09, and the rest of TCP | 0.69 | 1.02-1.06 | 0.86-0.93 |
| Fresh pages 0.34, and the save's own copy 0.21 | 0.24 | 0.61-0.65 | 0.49-0.58 |
| Kernels | 0.13 | 0.57-0.84 | 0.39-0.60 |
| The protocol, and unpacking | 0.05 | 0.17-0.19 | 0.14-0.16 |
| Idle | 0 | 0.49-0.59 | 0.15-0.41 |
| **The release, s** | **1.9** | **5.1-5.6** | **3.6-4.3** |

The least has the lanes' three parts as measured, 1.6 GB of fresh pages and 0.56 GB of copying at 0.11 a GB, which pages cost on the idle machine, and one superstep of all tiles.
In fbab8264 no seed crossed for 1.2 s, while a stretch ended and room was made. Seeds took 1.2 s, the cut 0.6, and second copies 2.1. There is no tail to speak of: the leavers go within about 0.8 s of each other.

**While second copies crossed, the lanes used three cores of five.** A transfer keeps to one connection, so that it can be hashed as it lands. Grants went to the oldest transfer until its flow's window was full, and keepers take the leavers one after another.
So each source had one lane at work. The processors were then near the half at which [supersteps wait](a-drain-goes-first.md), and some were let in.

## What each change gave

Switches in one build (fbcce777, 210f6c57 and f574870e), in turn, with no digest compared. Each group is from one sitting. The runs' spread is as large as most single gains.

| Each with those above it in its group | Gbit/s |
|---|---|
| As it was | 13.8, 14.2, 14.7 |
| Grants go round the transfers | 14.0, 15.0, 16.2 |
| Two more transfers from a source, and its connections on different lanes | 14.4, 15.0, 16.8 |
| Copies from leavers do not wait for a gap | 14.5, 16.2, 18.0 |
| No stretch's end is held while room is made | 15.2, 17.1, 17.7 |
| | |
| The built form, with reads and writes of 128 KiB | 15.9, 16.1, 16.8 |
| Reads of 512 KiB | 14.8, 15.2, 18.1 |
| Writes too | 16.2, 16.8, 19.0 |

The larger batches show better in the lanes' time: 0.97 to 1.09 core-seconds a GB before, and 0.86 to 0.93 after. As built, copies from leavers still wait for a gap, but take one transfer for each lane.
Grants and transfers are as before on links under 4 Gbit/s, and in the simulator, whose carrier has one lane. `tests/unit/protocol/receiver_test.cpp` shows both sides.

**What gained nothing:** room at the lowest priority during a stretch (15.1 to 17.3), chunks of twice the size, reads of 1 or 2 MiB, copying a field before hashing it, or prefetching it, and holding supersteps down to 30% of the processors.
Small socket buffers cost 0.1 core-seconds a GB. With 48 MiB always in flight and no restraint the rate fell to 11.7 to 13.4, probably as the window then never grew, and chunks stayed small.

**A doubtful change.** A node now stops calling itself busy as soon as it has nothing to move and no room to make. We expected that to save a sample's 0.1 s at each boundary. But kernels took 0.4 to 0.7 with it, and 0.3 to 0.5 without, in different sittings.
A direct comparison was spoilt by a host that withheld cores: both gave anything from 5 to 15 Gbit/s. The switch is in the commit 4dff8f15. Try that first.

## All together

Whole jobs, in turn, with every digest an undisturbed job's. Each line of 155acb85 is three reclaims.

| | Gbit/s | Share of plain streams, by medians | Stall, s |
|---|---|---|---|
| 2ff7653a | 8.3, 9.5, 10.6 | 0.24, 0.30, 0.34 | 1.2 to 1.4 |
| 155acb85 | 16.1, 16.2, 17.4 | 0.53 | 1.6 to 1.7 |
| | 16.1, 16.6, 17.2 | 0.56 | 1.6 to 1.7 |
| | 15.4, 16.2, 17.9 | 0.52 | 1.4 to 1.7 |

Two of the nine reclaims were under 0.5 by themselves, at 0.49 and 0.498. 26f40efa also has others' changes to the coordinator. It was timed later, with no digest compared:

| A survivor's cores, and a node's MiB | fbab8264 | 26f40efa | Plain streams |
|---|---|---|--:|
| 5, 1,024 | 10.9, 13.9, 15.5 | 13.9, 14.5, 15.6 | 32 |
| 2, 512 | 9.6 | **7.7**, and 9.6 in another sitting | 18 |
| 8, 1,024 | 9.5 | 13.5 (16.2 at 155acb85) | 45 |
| 5, 1,792 | 12.6 | 13.6 (12.0 at 155acb85) | 32 |

We did not find out whether the fall from 155acb85 is the machine's or the code's. **0.5 is reached at one size only, and not in these.**

**The cost.** A lane's buffers grow by 0.75 MiB, and a fast link has one more tile on its way for each further lane. The peak was 3.3 to 3.9 new shares, against 3.2 to 3.5. At rest no cost showed, in a few supersteps of each run.

## What stands in the way

- **The processors are 85 to 95% busy,** so only less work can help. 0.7 needs 1.85 core-seconds a GB, idle time included.
- **The cipher** is the largest item. This processor has VAES on 256 bits, which [none of Debian 12's libraries](cheap-bytes.md) uses for all of GCM. We did not write a cipher of our own.
- **Fresh pages and the own copy** cost over twice their least, we think because seven leavers share the bus. A survivor needs all 1.6 GB of them at once, and Kestrel's next superstep changes every field, so nothing can be shared or used again.
- **Nothing is sent twice:** loopback carried 1.02 to 1.03 of what was owed.
- **With eight cores** a drain takes about half of them, so supersteps often do not wait, and kernels take 0.9 to 1.3.
- **The stall is the wait itself,** 85% of its budget. A stall of 1 s would let in about two more supersteps, at 0.13 each.
