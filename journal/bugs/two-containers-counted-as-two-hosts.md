# Two containers of one machine counted as two hosts

**How it showed.** Found by reading. A node's host was its host name, and each container has its own. So both copies of a saved tile could lie on one machine, with `exposed` false, and an audit could compare a machine with itself.

**Fix.** Containers share their kernel's boot id. The first node under each boot id notes its host name in `JOB/hosts`, and the others take that name. `--host-id` and Slurm's name for the machine still come first.

| Option | Why not |
|---|---|
| The boot id itself | `status` and the messages on sick hosts would name no machine that a person can find. And after a restart, a machine could audit its own earlier results |
| The boot id in a container, and the host name outside | A container and a plain process on one machine would still count as two |
| The coordinator compares boot ids | A node names its host in the audit samples that it writes, so it would have to be told. The note needs no message |

Virtual machines on one server cannot be told from separate ones. If JOB cannot be written when a machine's first node starts, that node keeps its host name, and says so.

**Tests.** `test_containers_of_one_machine_are_one_host`. Tests that play several machines under one kernel now give each a `--host-id`.
