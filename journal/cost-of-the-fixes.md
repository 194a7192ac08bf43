# What the fixes cost at rest

Each page in [bugs/](bugs/README.md) gives its own cost. This is their sum, for a job that nothing disturbs.

Kestrel ran on four nodes of one idle machine with 32 cores, as `bellows run JOB --nodes 4 -- kestrel --state-mib M --steps N`. The two versions took turns, three times each. Times are in seconds.

| Job | Measure | `0bf2ac7` | `e862830` |
|---|---|---|---|
| 4,096 MiB, 400 supersteps | The whole run | 34.1, 30.9, 30.5 | 31.3, 31.9, 28.5 |
| | Supersteps alone | 30.5, 28.2, 27.4 | 28.2, 28.8, 25.4 |
| 64 MiB, 3,000 supersteps | The whole run | 6.4, 5.9, 5.6 | 6.0, 6.0, 5.8 |
| | Supersteps alone | 5.5, 5.1, 5.1 | 5.2, 4.9, 4.9 |

The difference is within the noise, which is about a tenth. Grows and shrinks have not been timed in this way.
