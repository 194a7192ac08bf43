# One malleable job out of many rigid ones

Slurm 22.05 cannot grow a running job, and preempts only whole jobs. So the nodes that may go are an array of
one-node jobs. That left two questions. The options below were weighed, and only the chosen ones were built.

## Where the private ledger lives

A node cannot be released without the ledger, so it has to outlast every node.

- On the login node: sites kill long-lived processes there, and compute nodes often cannot reach it.
- As a Slurm job of its own: it takes a whole machine at sites that do not share them, and starts and ends at
  other times than the core.
- In the core's batch script: chosen. It costs no allocation. The price is that the job cannot outlive the core.
  At the core's time limit it suspends, and the next core restarts the ledger from its data in JOB.

Draining the core onto the extras would keep the job computing while the next core waits. But no extra could be
released in that gap, so each preemption would be a crash.

## Who asks again after a preemption

`PreemptMode=REQUEUE` depends on the site, and does nothing for an extra that crashed or ran out of time. So the
core counts its extras with `squeue`, and submits what is missing. It knows them by their working directory, which
needs no list of ids and leaves `--job-name` to the user. It looks soon after a node leaves and otherwise once a
minute, so extras that fail before they join cannot flood the controller.

## Measured

On a private cluster of 8 nodes, on one overloaded machine, with 0.14 s supersteps and a small grid: an urgent job
for 3 nodes started 2.1 s after `sbatch`, of a grace time of 120 s. No node was lost, the job grew back to 8, and
the digest was the reference's. A large job needs what `bellows estimate` says instead.

## Wrong guesses

- We expected `scancel` of the core to be a crash, since it sends SIGTERM to srun and etcd too. But srun's tasks
  get their `KillWait`, and the batch script restarted etcd and suspended the job within a second.
- The first test of a killed core used `scancel --full --signal=KILL`, and passed in 8 s, although extras look for
  their core only every 30 s. Slurm had treated it as a plain cancel, and the job had suspended in good order. The
  test now kills the batch script by its process id, and requires that nothing was suspended. It takes 66 s.
- The story once released five nodes for an urgent job of three, which waited 43 s. We guessed at staggered releases,
  and then at nodes in the state COMPLETING; plain Slurm jobs reproduced neither. Repeating the real story did, and
  `DebugFlags=Backfill` showed backfill reserving n5 to n7 while n3 to n5 were preempted. It happened in 6 of 91
  preemptions with backfill every 2 s. We first turned backfill off, which hid it: no site runs like that.

## Making way

The job that backfill started on the freed node was one of our own waiting extras. So an extra that has been
preempted now cancels those that wait, before it gives up its machine, and the core asks again 8 s after the last
has left. With backfill every 2 s, an urgent job for 3 of 8 nodes, and two extras waiting:

| | Preemptions | Urgent job waited over 40 s | Longest wait |
|---|---|---|---|
| before | 80 | 2 | 42.8 s |
| after | 200 | 0 | 3.0 s |

The price is that the waiting extras lose their place in the queue. Holding them would leave them there for
ever if the core died. Another user's waiting job can still take the node; only Slurm can mend that.
