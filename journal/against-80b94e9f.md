# What the fixes since 80b94e9f cost

Whole runs of `bellows run`, from start to exit, on 32 idle cores of an AMD EPYC. The two commits took turns, three times each, and gave the same digests.

| Job | 80b94e9f, seconds | f6bb34c3, seconds | Medians |
|---|---|---|---|
| `kestrel --state-mib 1024 --noise 1 --steps 300`, on 4 nodes of 4 threads | 8.3, 7.9, 7.7 | 9.5, 9.7, 9.5 | 20% longer |
| `heat 64 10000`, on 2 nodes of 1 thread | 3.6, 3.8, 3.4 | 5.2, 4.6, 4.7 | 33% longer |

The second fits the cost of [checking every decision](loops-witness.md). The first does not, and has not been traced: these runs do not show whether the 1.6 s are paid once or in every superstep. Resizes were not timed, and the README's figures have not been measured again.

## At 0e2c0105

The same method, with a longer run of Kestrel added, to tell a cost that is paid once from one in every superstep. The digests were again the same.

| Job | 80b94e9f, seconds | 0e2c0105, seconds | Medians |
|---|---|---|---|
| Kestrel, 300 steps | 8.4, 7.8, 9.1 | 8.8, 8.8, 8.8 | 5% longer, within the spread |
| Kestrel, 900 steps | 19.6, 18.6, 19.9 | 24.3, 21.3, 21.9 | 12% longer |
| `heat 64 10000` | 3.7, 3.7, 3.1 | 5.0, 4.9, 5.0 | 37% longer |

The gap grows with the run, so it is not paid only at the start. Its cause is still not traced. These runs have no resize and no periodic checkpoint, so they leave out what the fixes to those cost.

## At 612f0563

The same jobs, on a noisier machine. The digests were not compared this time.

| Job | 80b94e9f, seconds | 612f0563, seconds | Medians |
|---|---|---|---|
| Kestrel, 300 steps | 7.5, 7.6, 8.6 | 8.1, 8.3, 8.9 | 9% longer, within the spread |
| Kestrel, 900 steps | 18.9, 16.9, 20.1 | 20.2, 20.1, 23.7 | 7% longer |
| `heat 64 10000` | 5.9, 5.4, 5.4 | 8.0, 7.0, 6.9 | 30% longer |

## At 9c29a73a: at rest, a doubling and a deep shrink

The benchmarks' own runs of 4 GiB, in turn, three times each. Their lines are in `bench/results/skewing.txt` and `swing.txt`, and the README's figures now come from them.

| | 80b94e9f | 9c29a73a |
|---|---|---|
| Kestrel's superstep on 1 x 32, ms | 32.4, 29.8, 34.6 | 30.1, 30.3, 33.4 |
| on 4 x 8 | 45.0, 40.4, 42.5 | 41.7, 45.3, 42.0 |
| Kestrel, 8 nodes to 16: stall, s | 0.69, 0.44, 0.51 | 0.63, 0.62, 0.86 |
| 16 to 6: stall | 1.23, 0.73, 1.17 | 0.99, 0.70, 0.76 |
| until all are returned | 31.9, 30.7, 27.8 | 24.8, 27.6, 26.6 |
| The wave, 16 to 6: stall | 1.97, 1.93, 2.20 | **2.66**, 1.34, **2.34** |
| until all are returned | 28.3, 24.1, 27.3 | 34.8, 26.1, 29.1 |

At this size Kestrel shows no cost at rest. The wave's shrink is over its budget in two runs, against one before, and both are worse than the 1.4 to 1.7 s that the README used to give.
The host withheld cores in some runs of each, and undisturbed supersteps varied by 1.1 to 2.5 s, so three runs cannot tell whether the fixes made it worse.
