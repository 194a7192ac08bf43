# What the fixes cost

Each page in [bugs/](bugs/README.md) gives its own cost. This is their sum, for jobs that meet no fault.

The two versions took turns on one machine with 32 cores, three times each. Times are in seconds.

| Job | Measure | `0bf2ac7` | `3a360d5` |
|---|---|---|---|
| Kestrel at rest: 4 GiB, four nodes, 400 supersteps | The whole run | 31.7, 34.2, 33.0 | 31.4, 35.0, 35.7 |
| `swing` at rest, on 8 nodes | A superstep | 2.16, 1.87, 1.84 | 1.84, 1.90, 1.89 |
| Its doubling | Longest stall | 0.79, 0.62, 0.48 | 0.57, 0.82, 0.63 |
| | Until all are at work | 7.5, 6.4, 6.1 | 6.1, 6.7, 6.2 |
| Its shrink from 16 nodes to 6 | Longest stall | **2.10**, 1.45, 0.84 | **2.08**, 1.35, **2.08** |
| | Until all are returned | 28.2, 21.6, 21.2 | 28.8, 21.8, 22.1 |

The machine's cores often waited for their host, so the noise is about a tenth. An earlier sitting on a calmer one compared `0bf2ac7` with `a493a1a`:

| Job | Measure | `0bf2ac7` | `a493a1a` |
|---|---|---|---|
| The doubling | Longest stall | 1.15, 0.65, 0.55 | 0.57, 0.35, 0.56 |
| | Until all are at work | 8.9, 6.2, 6.1 | 6.3, 6.0, 6.2 |
| The shrink | Longest stall | **3.56**, 1.23, 1.16 | 1.65, 1.70, 1.71 |
| | Until all are returned | 28.8, 20.9, 20.5 | 24.7, 22.9, 23.2 |

At rest and in a doubling, the difference is within the noise. **The deep shrink has become slower:** in the median of all six runs its release takes 1.6 s longer, and its stall is 1.7 s where it was 1.3. Each version passed the promised 2 s in two runs of six.

## After the last fixes

The same comparison, and one with nodes of 2 GiB and two busy cores. In the first run of each version, the cores often waited for their host.

| Job | Measure | `0bf2ac7` | `7061cd3` |
|---|---|---|---|
| `swing` at rest, on 8 nodes | A superstep | 2.12, 1.85, 1.78 | 1.88, 1.85, 1.85 |
| Its doubling | Longest stall | 0.76, 0.63, 0.57 | 0.36, 0.32, 0.38 |
| | Until all are at work | 8.0, 6.3, 6.1 | 6.0, 5.9, 6.0 |
| Its shrink from 16 nodes to 6 | Longest stall | 1.97, 1.04, 0.96 | **2.15**, 1.29, 1.35 |
| | Until all are returned | 27.8, 20.5, 20.6 | 24.0, 23.5, 23.2 |
| 2 GiB a node, at rest on 2 | A superstep | 3.49, 3.49, 3.47 | 3.47, 3.48, 3.46 |
| Its doubling | Longest stall | 0.71, 1.07, 0.92 | 0.98, 0.76, 0.72 |
| | Until all are at work | 10.5, 11.0, 7.2 | 7.6, 10.7, 10.7 |
| Its shrink from 4 to 2 | Longest stall | **3.06**, 1.55, 1.38 | 1.37, 1.56, 1.27 |
| | Until both are returned | 11.1, 13.2, 13.8 | 18.8, 18.1, 18.8 |

A job at rest is as fast as it was. **Releases take 3 to 6 s longer,** and the deep shrink's stall is about 0.3 s longer. Where no core is idle, [a grow can take five times as long](bugs/moving-bytes-stalls-supersteps.md).

## To repeat it


```
bellows run JOB --nodes 4 -- kestrel --state-mib 4096 --steps 400
./run bench swing --move-by shadows
./run bench swing --move-by shadows --scale 0.25 --set node_mib=2048 --set link_mbit=2300 --set threads=2 --set steps=36
```

## The guards on files and variables, and the catalog

On a quiet AMD EPYC machine of 32 cores, in turn, three runs each after one to warm up. Each figure is milliseconds a superstep, over the last four fifths of a `bellows run` with default options. The digests were equal in all runs.

| Job | `7a1920bd` | `cffbaecd` |
|---|---|---|
| `kestrel --state-mib 2048 --noise 3 --steps 200`, one node | 43.9, 42.7, 39.7 | 42.6, 39.2, 41.4 |
| The same on four nodes | 47.1, 45.4, 44.1 | 46.8, 42.3, 43.8 |
| `heat 512 10000`, four nodes | 0.559, 0.539, 0.526 | 0.569, 0.518, 0.530 |

No difference is beyond the drift between runs. Neither program changes a variable, so this leaves out [what comparisons cost](hidden-state.md#cost).

## Format 6, against 2ff7653a

2ff7653a and dcf8addf ran in turn, three times each, on an otherwise idle machine with 32 cores of AMD EPYC. Times are of the whole `bellows run`, in seconds.

| Job | 2ff7653a | dcf8addf |
|---|---|---|
| `kestrel --state-mib 2048 --steps 400`, 1 node of 32 threads | 11.8, 13.4, 11.3 | 11.0, 10.4, 10.7 |
| The same, 4 nodes of 8 | 14.5, 14.6, 15.0 | 10.9, 10.9, 11.4 |
| `heat 256 20000`, 4 nodes of 1 | 12.4, 11.0, 12.6 | 7.8, 7.6, 7.5 |
| Python, 64 x 64 cells on 2 nodes: a line in each of 3,000 supersteps, and 100 KB replaced in every tenth | 14.2, 14.6, 14.4 | 13.2, 11.7, 11.5 |

The digests of the last two were the same in both versions. Kestrel's differs between them, as the changelog says of `--steps`, and was the same on one node and on four.

**This is not the fixes' cost by itself.** The newer commit also has the faster data path, open orders and Kestrel's new loop, so it shows only that the sum is a gain. It has the disk as a save's second place, the watch on drafts, the turns and the wider freeze, but not the mends of their last hour.
All nodes were on one host and in one rack, so only `heat` can have written its saves to disk. No resize was timed.
