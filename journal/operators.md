# What an operator sees and steers

**Problem:** three jobs were run on twelve Slurm nodes, and handled as an operator would. Resizing worked. But nothing listed the jobs, a release could not be asked about without doing it, and released nodes were back within 20 s.
One job kept ten extras that took its superstep from 1.8 ms to 10.2, and its report credited them as a gain.
**Choice:** the coordinator publishes a summary as a file. Releases, dry runs and summaries share one estimate. Speeds are measured for each number of nodes, and the Slurm leader gives back extras that gained nothing.
**Stands.**

## How to see a job without its key

| Way | Verdict |
|---|---|
| A second key, for reading | Not built. Every message needs a role, a hung job costs a timeout, and watchers reach the decoders |
| The Slurm job's comment | Not built. It is the user's, it serves one scheduler, and forty jobs would update the controller every few seconds |
| Nodes' environments in `/proc` | Not built. It sees one machine, and reads what is none of its business |
| A file in JOB, with JOB at mode 0711 | Not built. Checkpoints follow the umask, and their names can be guessed |
| A file in JOB, and a copy in a folder that jobs share | Kept. JOB stays at 0700, and the file's owner says whose job it is |

`status`, the report and the Slurm leader read the same file. So no reply and no record gained a byte, which would have given every simulated seed another story.
The protocol's thread only copies the planner's problem, and another thread does the bisections and the writing. That copy grows with the tiles, and its time has not been measured.

`top` gives each place a thread, and leaves behind those that hang. The first version answered in 1.5 s with a hung `squeue`, and yet its test took 20 s: the shell between the two kept
standard error open, so whoever read that waited. The shell now execs the command.

| Forty real jobs, at a load of about 100 on 32 cores | Seconds, in ten runs |
|---|---|
| All run | 0.035-0.050 |
| Five dead, five paused | 0.058-0.124 |
| And the folders of ten others hang. The board still shows those | 1.53-1.57 |

## What a grow gained

The wrong guess was that a mean would do, once the first two supersteps were left out. A job of two tiles, which cannot gain from a third node, was credited with 1.11 times, and kept its extras.
Its first three supersteps took 1.6 s and the others 0.53, since each phase's first run is repeated for the checks. Such debuts are now left out, and sizes are compared by the median of blocks of
supersteps, so a checkpoint or a trial of skewing decides nothing. The same job then measured 525 ms against 525. The two changes were made together, and not measured apart.

Sizes are compared phase by phase, with the weights of the later size. An inversion runs forward for minutes and then backward, so a plain mean would compare two programs. If most of the time goes into
phases that did not run before, nothing is said.

A threshold alone fails for a large job: one node more among 256 gains 0.4% at best. It would be given back, and the job would never reach 512. So a grow below a tenth is not judged.

Slurm may start extras within a second, before the core's speed is known. So the job now waits for ten supersteps and 4 s before it asks. Giving extras back wrongly costs an hour, and keeping them
wrongly costs seconds, so that verdict takes 15 s. A coordinator that takes over has no earlier size to compare with, and keeps the extras that it finds.

The speed after a release was first to be the estimate's own, which takes a superstep to be all computing. For the job above that says six times as slow, where the truth is five times as fast.
The dry run stretches only the busiest node's kernels, and prefers what the job measured at that size.

## Limits

The leader rewrites `slurm.json`, so limits have a file of their own. Each counts how often it was set. Without that, a resume that asked for less would be raised to the limit again, and setting the
same value could not end a rest.

After a release by hand, subtracting the released nodes is not enough. If more extras wait than run, one of those gets the freed machine at once. So the job wants only the extras that still run.
A core node that fails meanwhile is still replaced, since only the taken ones are subtracted there.

A bare `bellows limit` once turned `--keep-extras` off: CLI11 calls back a flag that is bound to an optional even if it is absent. It showed as a fourth node released, where three had been named.

## The urgent job

Ten Slurm nodes, three jobs, no preemption, and an urgent job of three nodes. In seconds from the `release`:

| Estimate | Last node released | The urgent job runs |
|---|---|---|
| 1.71 | 1.27 | 1.95 |
| 1.63 | 0.63 | 1.83 |
| 1.71 | 0.75 | 2.67 |

So the release keeps within the estimate, and the urgent job misses it by 0.2 to 1 s: the allocations must end, and Slurm must start the next. That time is the site's, with its epilogs and prologs, so
the estimate does not guess at it. The test allows 10 s for it, since it shares its machine.

## Grid Engine

Its warning is SIGUSR2 to the whole process group, which would kill a node. `setsid` would shield the node from that, but also from the final SIGKILL. So the script starts the node with those signals ignored,
and passes on a SIGTERM. A script that `qsub` runs by a shell gets a login shell, which lost the `PATH`; `-b y -shell n` avoids that. Its daemons listen on every address, so the test gives them a network
namespace that has only loopback.
