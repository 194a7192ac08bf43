# A thousand processes, and the other scenarios that ran only once

This is the record of the first runs with 1,000 processes, each made once on an overloaded machine. They decided nothing
about speed, but showed four faults, such as a doubling whose last 2 MiB took 12 s. [Later runs](hundreds-of-nodes.md)
supersede its figures.

Each of these is one run on the testbed, paced by sleeps, with the digest checked. The 32-core machine was
97 to 100% busy with other work, so the times are upper bounds and settle no gate. Undisturbed supersteps
varied by 0.4 to 2.5 s. [Later runs](hundreds-of-nodes.md) had a quiet machine.

| Scenario | Stall | Else |
|---|--:|---|
| 500 to 1,000 nodes of 8 MiB | 1.3 s | In use after 46 s |
| Then a crash | | Stepping again after 8.5 s, from memory, 18 supersteps back |
| Then 400 back | 0.8 s | Released after 43 s with two copies; the estimate was 15 s |
| Two jobs, where one's 12 leavers join the other | 0.7 s | The neighbour stalled 0.5 s |
| The lean site, 64 to 14 | 1.2 s | Released after 62 s; the estimate was 31 s; memory peaked at 104% |
| A few regions 10 to 40 times costlier | | 1.20 of an even superstep; 1.03 at a quarter of the size |
| Every second node half as fast | | 1.09 of an even superstep |
| 100 random resizes | 0.2 s | Halo traffic 1.08 of a fresh layout's |

## What they showed

- **The last 2 MiB of the doubling took 12 s.** A new flow assumed a queue as long as its whole target, so
  when the queue was not on its path it never grew. It now assumes at most half. The run was not repeated.
- **No wave began for 12 s,** while 500 nodes joined at 40 a second. A plan waits until the record is
  settled, and it never was. That makes few resizes, but a steady stream of arrivals delays all of them.
  It was [changed later](hundreds-of-nodes.md#streams-of-arrivals-and-signals).
- **A save trails by 18 across a large grow,** since it gives way to the seeds and then starts afresh.
- **The lean site passed `--memory`.** Saved copies left live tiles a quarter more than their size, and now
  leave half. The run was not repeated.
