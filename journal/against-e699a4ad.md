# What the three rules cost, against e699a4ad

**The question.** Whether the door, the fence, the freeze, protection keys and Kestrel's new physics slow a job at rest. **The answer.** Not on four nodes, nor with tiny supersteps. **Kestrel on one node took about 14% longer,** and the cause is not traced.

e699a4ad and 3c85aea5 ran in turn, three times each, on an otherwise idle machine with 32 cores of AMD EPYC. Times are of the whole `bellows run`, with its start and its last checkpoint. Every digest was the same in both.

| Seconds | e699a4ad | 3c85aea5 |
|---|---|---|
| `kestrel --state-mib 2048 --steps 400`, 1 node of 32 threads | 17.76, 10.71, 10.76 | 12.29, 12.55, 11.91 |
| The same, 4 nodes of 8 | 14.42, 13.60, 12.67 | 15.01, 13.59, 13.40 |
| `heat 256 8000`, 4 nodes of 1 | 5.92, 5.60, 5.12 | 5.20, 5.39, 5.34 |

The host withheld cores during the very first run, whose 17.76 s says nothing.

**What is not known.** Whether the 1.5 s is paid once or in each superstep. The closing process now runs `main()` again, which would cost the same on four nodes, where it does not show clearly.
The other suspects are the freeze's comparison, on which 32 threads meet, the keys, and the inner loop, which alone had measured 3% slower. No change was timed by itself. Two lengths of run would tell the first from the rest.

**Looked at again.** The runs were split by their events, on Zen 3, in turn, three times. The newer code here also had [the quicker search for NaNs](nan-search.md), and nothing else that bears on speed.

| Seconds | Until `started` | The loop | Until `finished` | Until `run` exits | All |
|---|---|---|---|---|---|
| e699a4ad | 2.0, 1.4, 1.6 | 7.6, 7.0, 6.6 | 1.9, 1.5, 1.3 | 0.2, 0.2, 0.1 | 11.9, 10.2, 9.9 |
| 6bbc0cf9 | 2.0, 1.7, 1.8 | 7.3, 6.6, 6.1 | 1.5, 1.4, 1.3 | 0.5, 0.4, 0.4 | 11.5, 10.3, 9.8 |

So about 0.45 s is paid once: 0.2 at the start, and 0.25 after the end, where the closing process runs. The loop is no longer slower. In later profiles the freeze, the fence and the keys are not among the functions that take 0.2% or more, unless they are the 0.4% in `memcmp`.
The other second is **not traced**: 3c85aea5 itself was not run again, so it may have been the inner loop, which has since been rewritten, or noise.

## The reproductions of old bugs

Of 68 scripts on lost saves, labels and the new finds, run on da7eb963 beside a whole test run, 65 showed no bug and two could not set their scenes. One of those needs sshfs. The other slows some nodes by a variable, and shows no bug once `--unchecked` names that.
One shows a refusal that is now meant: a SEG-Y model with lines numbered from zero, whose header counts no traces, needs `--grid`. The case "lines from zero" of `test_segy_inputs.py` reads such lines from a file that counts them.

## The last figures

**Kestrel at rest is quicker than at e699a4ad, and so is a survivor's intake. Its resizes on capped links are no better, and some are worse than the first version's. Most targets are missed.**

The three versions took turns, three times each, on virtual machines with 32 cores of Zen 3. "Now" is f892834e at rest, and 7dd01119 in the resizes. Each answer was checked against the same version's, on another number of nodes.
The host withheld cores in the first round at rest, and in the third round of resizes. [The runs](../bench/results/README.md) have more figures.

| Kestrel | Now | e699a4ad | The first version, 9af6f78 |
|---|---|---|---|
| `--state-mib 4096 --steps 200` on 1 x 32: the loop (s) | 8.5, 6.7, 7.4 | 9.6, 9.2, 9.9 | 40, 39, 47 |
| all of `bellows run` | 19, 13, 16 | 22, 15, 16 | 58, 45, 54 |
| On 4 x 8: the loop | 9.5, 6.6, 7.3 | 16, 10, 12 | 29, 21, 22 |
| all of `bellows run` | 17, 13, 14 | 23, 14, 16 | 33, 24, 25 |
| 8 to 16: stall (s) | 0.56, 0.47, 0.81 | 0.45, 1.2, 0.70 | 0.12, 0.25, 0.23 |
| until all are at work | 12, 11, 11 | 9.3, 10, 12 | 7.1, 6.9, 7.4 |
| 16 to 6: stall | 1.5, 0.88, 0.85 | 0.90, 0.84, 1.6 | 0.19, 0.59, 0.45 |
| until all are returned | 25, **37, 38** | 29, 26, 27 | 34 (leaving one copy), 28, 28 |
| 64 to 14: stall | cut off, 0.13, cut off | 1.1, 0.48, 11 | 0.12, 0.19, 1.6 |
| until all are returned | cut off, 72, cut off | 76, 73, 100 | 71, 70, 83 |
| 9 to 2, of 512 MiB: into a survivor (Gbit/s) | 11.9, 11.9, 10.7 | 10.4, 6.9, 6.2 | no figure |
| its stall (s) | **1.4, 1.2, 1.4** | 0.47, 0.59, 0.80 | no figure |

- **The shrink to 6 was slower in two runs of three, and the cause is not traced.** The order never changed, so the newest version always ran while a deep reclaim started on the other 16 cores, and the first version had the quietest machine. The wave's took 23 to 24 s. In `tour`, after a crash, it took 29 and 32 s, where cf06851 needed 21 to 22.
- The quicker intake costs stall, since [a drain now goes ahead of the job](a-drain-goes-first.md).
- We gave each deep reclaim 300 s in all, and two were cut off. Two more, of e090c43e with a longer limit, needed 278 and 236 s, and released in 85 and 75 s. So the limit was probably too short, but the older versions always met it, and the two were not examined.
- The first version's leavers went before a new save had two copies, so `bulk-reclaim` gives no rate for it. Its supersteps do not end in bursts, which makes its stalls smaller.

| | Target | Measured | The limit |
|---|---|---|---|
| Kestrel over its plain loop, 1 x 32: forward; iteration | 2.0 | 0.92-0.99; 0.94-1.05 | [The bus allows 1.55](kestrel-roofline.md) |
| 4 x 8 | 1.6 | 0.76-0.91; 0.80-0.93 | The same |
| Heat over MPI | 3 | 3.3-4.5: **met** | |
| Elastic over MPI, 2 GiB | 2.5 | 1.4 on one node, 1.2-1.3 on four | |
| A reducing superstep's time over MPI's by TCP: 8 nodes; 32 | 1.25 | 1.5-1.7; 1.7-1.8 | MPI needs 65-71; 148-185 µs |
| Faces (GB/s) | 3 | 2.7, 3.2, 3.1 by TCP; 3.5-4.5 through memory | |
| On one node, over the twin: elastic; `rtm`; `multigrid` | 90% | 91-100%: **met**; 49-68%; 66-84% | |
| On a node for each core | 70% | 48-63%; 39-60%; 45-54% | |
| 24 shots, over separate jobs' time | 1.1 | 1.29, 1.03, 1.15 | 1 |
| Into a survivor (Gbit/s) | 13 | 10.5-14.5, and one run of five met it | Plain streams carry 28-33 |
| `deep`: released; stall (s) | 80; 1 | 72, 85, 75; 0.13, 3.5, 0.75 | The wire needs 56 |
| `deep-crash-late`: released (s) | 110 | 93, once: **met** | 61 |
| `regrow`: at work (s) | 83 | 95, once | 28 |
| 500 to 1,000: stall; at work (s) | 1; 20 | 0.36, 1.01; 32, 37 | The wire needs 3.9 |
| its recovery (s) | 3 | 5.0, 10.5 | A superstep takes 2.6 |

**Not measured: the stream of reclaims.** `bench/fleet.py --lasts-s 300` had not ended after 530 s, on 16 cores that it shared with four other jobs, and its MPI half failed for a reason that was not kept.
