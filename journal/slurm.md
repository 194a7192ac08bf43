# One malleable job out of many rigid ones

Slurm 22.05 cannot grow a running job, preempts only whole jobs, and ends a whole job when its batch script dies.
So every node is a one-node job, and any of their batch scripts can be the leader that serves the ledger. What decided
it: in three ways of killing the batch host of a three-node allocation, the other two nodes were dead 29 to 30 s
later. This stands. The first design, a core in one allocation, remains as `--together`.

## Where the private ledger lives

A node cannot be released or recovered without the ledger, so it has to outlast every node.

- On the login node: sites kill long-lived processes there, and compute nodes often cannot reach it.
- As a Slurm job of its own: it takes a whole machine at sites that do not share them, and is still one machine.
- In the batch script of a core that is one allocation: built first. We expected `--no-kill` to save the allocation.
  We killed the script alone, then the script with its srun, and then froze both and set the node down. Each time the
  job became FAILED, the other tasks got SIGTERM at once, and SIGKILL after `KillWait`. 6 TB cannot be written in 30 s.
- An allocation with no script (`salloc --no-shell`): its tasks still die with their srun, which runs on some machine.
- In any of the one-node jobs: chosen. The price is that Slurm no longer starts the core's machines together.

The scripts choose their leader by renaming one empty file in JOB, which the holder keeps touching. `flock` would be
shorter, but Lustre is often mounted without it, and a paused holder never lets go. A new leader starts etcd from a
*copy* of the data, since the old etcd may be alive. Clients believe an answer only if JOB still names its sender
afterwards, so two ledgers look like one that went back in time, which the simulator has long covered.

## Renewal

The next core used to be asked for after the last checkpoint, so a slow checkpoint ended the job. It is now asked for
first, with a dependency on all the job's allocations. The leader reads the time left from `squeue`, because `--signal`
is fixed at submission and the margin is not. Replacing the core's nodes one by one would avoid the suspension, but their
limits all fall within minutes, and the queue may have no machines then.

## Who asks again after a preemption

`PreemptMode=REQUEUE` depends on the site, and does nothing for an extra that crashed or ran out of time. So the
leader counts the allocations with `squeue`, and submits what is missing. It knows them by their working directory, which
needs no list of ids and leaves `--job-name` to the user. It looks soon after a node leaves and otherwise every
30 s, so extras that fail before they join cannot flood the controller.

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

## An srun that outlives its node

In one run of the whole suite the urgent job waited 112 s. With twelve clusters beside the suite, 2 of 74 preemptions were as late. Every node had been released within a second.
But one allocation stayed, its `slurmstepd` childless and asleep, and its log silent. Without the suite beside them, 455 preemptions took at most 9 s.

Both cases fell in the same second, so we looked for something that happened then: munge, Slurm's retries, a copy of the node that held its output open. That was a wrong lead, as the clusters ran in step anyway.
What they share is the loopback's ports. srun listens on three that the system gives out, and other jobs' nodes go on calling dead peers that may have had them. So we tried that by hand:

| Before the preemption | The urgent job waited | `slurmstepd` |
|---|--:|---|
| The start of a TLS greeting, to either of srun's ports for messages | 81 s | childless and asleep, with a silent log |
| The same, to its port for output | 151 s | gone |
| Another process holds the node's output open | 63 s | as in the first row. But a node's copies close theirs |

The first row fits, though no such caller has been caught in the act. A site's port scanner could do the same.
So a node now tells its script which process it is, and the script ends srun 15 s after that has gone. An allocation of several machines [still waits for srun](bugs/srun-can-hold-a-shared-allocation.md).
A caller could also hold up a step's start, so the tests' Slurm gives srun ports below those that the system gives out.

## Hosts that share only files

The tests' nodes all have one address and one disk. So `submit` was once tried on four hosts in namespaces, each with its own address, host name, boot id, processes and `slurmd`, and with JOB on `sshfs`.
The job had a core of two, and two extras. An urgent job got an extra's host in about 2 s, and Bellows took it again afterwards. Then the leader's host fell silent.
The ledger moved to another address, and the job went on from memory after 11 s. It ended on the digest of one process, and left the queue empty.

The lost node of the core was replaced only after 160 s, when Slurm started its job again. Slurm on separate machines has still not been tried.
