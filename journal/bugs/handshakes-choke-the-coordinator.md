# Among thousands of nodes, a coordinator that is busy can be deposed

**Still open,** in part. It costs time and rollbacks. The cells were right in the one run that was checked.

**How it showed.** 800 processes [joined 800](../a-thousand-joins.md#1600-processes) on one overloaded machine. Eight coordinators were deposed in turn, and no superstep ended for three minutes. The logs had 12,500 dials that timed out, so we blamed handshakes.

**What is mended.** [On 48 machines](../a-thousand-joins.md#2400-processes-on-48-machines), a crash among 2,400 nodes set off the same series, without end. The cause was the coordinator's review of thousands of suspects, all of which it dialled at once. That crash now costs 22 s and no election. The run of 1,600 has not been repeated.

**What is not.** In that job 960 nodes were asked back just after a handover. One superstep took 24 s, and the coordinator was deposed. A later one was too, eleven healthy nodes were counted as lost, and the job went back to its save twice. All 960 had gone after 116 s.

**Cause.** Not traced: no stacks were sampled in that minute. `LastCopy::ask_everyone` still dials every member at once. Every member that misses its coordinator dials it too, and reads the whole record: in the earlier series, etcd's machine sent 80 MB/s.

**Test.** `LargeRecovery`, for the part that is mended. `bench/machines.py` plays the rest with `thousand` and `--scale 2.4`. In the simulator a coordinator's work takes no time.
