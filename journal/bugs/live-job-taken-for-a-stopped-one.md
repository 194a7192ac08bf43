# Commands took a live job for a stopped one

**How it showed.** One machine failed, with the ledger and the coordinator on it. The other nodes held the last save, but `status` said that nothing was running, and `amend`
succeeded, ended them, and lost that save. On a second login node, from which the first one's loopback is out of reach, `run` started the job again, and the two fought for ever.

**Cause.** Commands asked over the network, and took silence for proof.

**Fix.** Every node, and every `run`, keeps a file in `JOB/runners`, holds a lock on it, and changes it every second (every 5 s in the largest jobs). `run`, `submit` and `amend` go on only if the job has ended,
or all of these are dead. On the same machine the lock tells that at once, and a paused node counts as alive. Locks may not hold between machines, so a process elsewhere is dead only if it has no lock
and its file has stood still for a failure timeout. `status` names a process that lives, and the command that gives it a ledger.

**Test.** The tests of `tests/e2e/test_one_writer.py` about nodes that wait, cannot be reached, or died elsewhere; `tests/unit/node/presence_test.cpp`.

**Cost.** Resuming a job whose nodes were killed on other machines waits for a failure timeout (4 to 30 s). If the file server still holds the lock of a machine that lost its power, the command is refused until
that runs out. A node that is paused on another machine, where locks do not hold, is taken for dead, as its own job would take it; it is then fenced off as before.
