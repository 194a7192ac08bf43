# A shrink took the survivors over their memory

**How it showed.** Eight nodes with `--memory 400M` and no usable scratch disk shrank to two. Both passed their limit within a second, and under a cgroup were killed, with the save.

**Cause.** The plan counts only live tiles, since saved copies can spill. But nothing waited for that, and a failure to spill was only logged.

**Fix.** A node asks for a tile only when its saved copies have made way for it. If they cannot, it says so. A node whose disk alone fails is retired.
Otherwise, after an eighth of the release deadline, the job checkpoints and suspends, as it does when the tiles themselves do not fit. A resize that nobody waits for is called off.

**Test.** `NoScratch` in `tests/scripted/copies_test.cpp`.

**Cost.** With little memory, a drain goes no faster than the scratch disk. A node's report has a new field.
