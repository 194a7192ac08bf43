# The command line

`bellows run` must leave no process behind, even if it is killed, and a suspended job must stay suspended. Each local node
now holds a socket to `run` that makes the kernel kill it when `run` goes. The hardest bug was a node that was still joining
as the job was suspended, and resumed it: that happened in 19 of 24 tries, and in none of 48 after the fix. This still
stands, except that tests now shorten a job with `bellows amend`.

## Nodes from `add` must die with `run`

`add` returns at once, so its nodes are not children of `run`. Yet Ctrl-C, and even SIGKILL, of `run` must
leave no process. A parent-death signal covers only `run`'s own nodes and its etcd.

Options:

- A watcher process for each `add`. It is one more process that can be killed or left behind.
- `add` asks `run` to start the nodes. They would get `run`'s environment, and `add` would need a second
  path for jobs with no `run`.
- Each node inherits a socket connected to `run`, with `O_ASYNC` and `F_SETSIG` set to SIGKILL. When `run`
  goes, the kernel kills the node.

We tried only the last, first in a ten-line script. It works across `exec`, and also before `run` has accepted
the connection. It has two side gains: `run` learns who is alive, and the socket's name stops a second
`run`. It is `src/cli/os/tether.cpp`.

## Resuming past a final status

A suspended job has a final status, and every command believes that first. Just after a resume, `status` would
say `suspended` and `run` would exit at once. Each command could have compared terms. Instead `run` deletes
the status once it has checked that nothing is running, and no other command has to know.

## What was wrong at first

- `release --wait` waited for a `released` event after the request. The coordinator accepts the name of a node
  that it has just released, so that would have waited for ever. The reply now lists such nodes.
- `suspend` and `cancel` waited for the end for as long as the job was alive. But a suspension is dropped if its
  checkpoint fails, and a cancellation can be lost with its coordinator. Both were found by reading, not by a
  test. `suspend` now notices, and `cancel` asks again.
- `add --listen nosuchif` said "started", and the node died into its log. `add` now checks the addresses, the
  scratch folder and the binary first. It still returns in a fraction of a second.
- A node that was still joining when the job was suspended took the suspension as its cue to resume the job.
  With `add` and `suspend` sent within 80 ms of each other, 19 of 24 jobs did not stay suspended. The command
  now tells each node whether the job was suspended when it was started. We guessed that what was left of
  the race was tiny, but 13 of 24 still failed: a node read the ledger before the final status was on disk, then
  found the coordinator gone and took over. It now looks once more before it does.
  After that, 48 of 48 stayed suspended.

## Tests that do not race the job

A test needs the job to outlast its resizes, and then to end, so that there is a digest. No fixed number of
supersteps does both on a loaded machine. So jobs in tests are endless. When the test is done it suspends the
job, rewrites the command to stop five supersteps later, resumes it, and compares with a one-node run of that
command. The cost is that every such digest has also been through a checkpoint.

We guessed that `--link-mbit 10` would make a move slow enough to watch. It is only a hint for estimates: 3 MB
crossed loopback within one 70 ms superstep. `tests/programs/ballast.cpp` replaced that. It has 256 MiB that no
kernel touches, so a move takes many supersteps. It also has a gate that stops one node's kernels, which holds a
resize open for as long as a test likes.

The test of 16 nodes with 4 threads on 24 tiles found the job running on 15. With more threads than tiles the
sixteenth gained no time, so the planner left it out. Now each node gets a tile if that costs no time.
