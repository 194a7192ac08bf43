# Three common settings of a machine or a job script kept a job from starting

**How it showed.** With standard error closed, `create` and `run` failed. Under `ulimit -v 8000000` the private ledger did not start, and the message was a line of a backtrace.
Where `/etc/hosts` gives the machine's own name the address 127.0.1.1, as Debian's does, a node told to listen on that name or on `0.0.0.0` could be reached by no other machine.

**Cause.** A file of the job's took the number of the closed descriptor. etcd maps 10 GB unless it is given a quota. The name was resolved like any other.

**Fix.** `bellows` occupies closed descriptors first of all. etcd is given a quota of 2 GB, about what it had, and a panic is reported by its cause.
A name that resolves to 127.0.1.1 stands for the machine's first interface that leads out.

**Test.** `test_a_job_runs_with_what_a_job_script_may_take_away` in `tests/e2e/test_commands_end.py`, and `Address.ANameThatDebianGivesToLoopbackMeansTheMachinesOwnAddress`.
