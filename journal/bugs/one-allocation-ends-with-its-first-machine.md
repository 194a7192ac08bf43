# With `--together`, a failure of the first machine stops the job

**How it shows.** Found by an independent tester of the operator's tools. After a crash, the other machines stay allocated and idle until the time limit. If the machine is set down, the allocation fails. Nothing asks for a new core.

**Cause.** With `--no-kill`, Slurm 22.05 does not requeue the allocation, and its sentries were dismissed when it started.

**Still open.** With `--no-kill=off` the job was requeued and went on. But then the failure of any machine would cost the save, so that was not taken. Sentries would have to look in on a running job, which was not tried. Cancel the allocation, and submit the job again. The other nodes [write the last save](nodes-ended-with-the-save-unwritten.md) as Slurm ends them. A core without `--together` outlives such a failure.

**Test.** `test_one_allocation_is_replaced_if_its_first_machine_goes_down`, in `tests/known/test_sick_start.py`, is expected to fail.
