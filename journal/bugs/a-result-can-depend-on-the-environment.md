# A job that was resumed with other environment variables mixed two computations

The developer of the checks on files found it by reading.

**How it showed.** `main()` took a coefficient from the environment, with a default. The job was resumed from a shell that lacked the variable, and finished with a wrong answer.

**Cause.** Audits compare a job's nodes with one another, and after a resume they all agreed. Only a machine of another kind repeated the probe.

**Fix.** Whatever starts the program of a stopped job repeats the probe. That also sees a folder's listing or a failed `dlopen`, if the kernels or the loop's first supersteps depend on it.

**Cost.** A resume waits for the probe.

**What that left.** The probe does not reach a late decision, and a job whose nodes had all died was not probed. To hold every variable that a program reads fixed would have refused each node that logs its host or its Slurm job. And Python reads them all.

**Second fix.** Nothing is compared. [Every node is given the environment that `create` had](../launching.md#one-environment). A folder's listing is [an input](../../docs/one-computation.md#input-files).

**Tests.** `tests/e2e/test_environment.py`.
