# Running right at an ordinary site

**Problem:** on set-ups that sites commonly have, a node used one core, passed its memory limit, or listened where nobody could reach it, and said nothing.
**Choice:** take cores, memory and addresses from what the kernel says, and test the MTU before joining. [The manual](../docs/machines.md) has the rules.
**Stands.** All was tried on one machine, in namespaces and with Slurm 22.05. Control groups were tried only as files laid out like theirs, and nothing on NFS or with hardware threads.

## Cores

With `OMP_PROC_BIND`, libgomp binds the first thread as it is loaded, and every later thread inherits that one core.

| Option | Verdict |
|---|---|
| Note the affinity early, and restore it in `run()` | Not built. A runtime may also bind each thread as it enters its first parallel region, which is every compute thread |
| Remove the variables as `bellows` starts a node | Kept, for wrappers that load OpenMP themselves. It misses a wrapper that sets them, and a program run by itself |
| Overwrite them from `.preinit_array`, before any library's constructor | Kept. Only an executable may have that section, so a shared Bellows will have to leave it out |

Under Slurm, `srun` no longer inherits `--cpus-per-task`, and a site that binds tasks gave the node one core. Passing the number on would not do for
whole machines of unlike sizes. `--cpu-bind=none` does: Slurm then confines the task to the allocation's cores and to nothing less.

The tests' Slurm had hidden this, as it bound nothing, and its default of memory was the whole node. With `task/affinity` alone, every node of two cores would
be bound to the machine's cores 0 and 1. So each node now has the whole machine, with all but two of the test's own cores in `CpuSpecList`.

## Memory

Saved copies spilled into a tmpfs took a node to nearly twice its `--memory`. Counting such files against the budget comes to the same as not spilling,
so a default folder in memory holds nothing. That loses saves after a deep shrink, so `/var/tmp` is used first where it is on a disk.
A `--scratch` in memory is the user's choice, and is bounded only by what would get the node killed.

## Addresses

The old rule took the first running IPv4 interface if the name resolved to 127.0.1.1. Listening on every address and letting peers try them in turn
would need no guess, but each address of a container bridge leads to the caller's own machine, and the record would grow with every interface.
One address is ranked instead. Only the ledger has to guess, since nodes follow the route to it. It guesses wrongly where each machine has a private
NAT as its default route, and no host name for the shared network; `--listen` must then name the interface.

## The MTU

A newcomer behind a port with a small MTU passes the TLS handshake, which is about 1 KiB, and joins. It then spoiled a grow about once a minute, for ever.

| Option | Verdict |
|---|---|
| Count how often a name is lost | Puts one more rule in the protocol, spoils several grows first, and cannot name the cause |
| A large echo that times out, beside a small one that does not | A slow link looks the same. And a status of many nodes is itself too large to arrive |
| The same 20,000 bytes on two connections at once, one with `TCP_MAXSEG` 536 | Kept. Only the size of the packets differs, and the small ones can fetch the list of nodes |

A sound newcomer pays one handshake and one echo for each network. A verdict takes 5 s for each of two machines. A job that is still starting proves nothing,
since its first node may be the odd one, so that case is left to the coordinator as before.

## Slurm's leader on NFS

A deposed leader learnt of it when its file no longer opened, but an NFS client may go on opening a cached name for a minute. It now also lists the folder.
The test has a file that opens and is not listed; it was not reproduced on NFS itself.
