# SIGTERM to `bellows run` threw the save away

Found by an independent tester who gave notice as PBS, Kubernetes and spot machines do: by SIGTERM to the job's top process.

**How it showed.** `run` ended at once, and killed its nodes. The job went back to its last checkpoint, up to ten minutes, though the save could have been written in a fraction of a second.

**Cause.** Only a node took a signal as notice, and only SIGTERM or SIGINT. The same loss had three more scenes:

| Scene | What happened |
|---|---|
| SIGHUP to a node, as when its terminal goes | It died |
| A signal to all of a job's processes, `bellows ledger` among them | The ledger ended first, and the nodes had none to suspend the job with |
| A signal to Slurm's batch scripts alone | The leader stopped looking after the job, and no node heard |

**Fix.** All three signals mean notice to every process. `run` and the batch scripts pass it on to their nodes. `run` also asks for a suspension if the ledger is its own, and keeps that ledger alive meanwhile. `bellows ledger` stays while all nodes are leaving, and for 5 s otherwise.

On the tester's job, `run` now exits 0.3 s after the signal, with a checkpoint two supersteps beyond the save.

**Why both notice and a suspension.** A suspension alone has no deadline, so it would wait up to 30 s for an iteration to end. Notice alone would leave nodes on other machines with no ledger.

**Tests.** `tests/e2e/test_orderly_stops.py`.
