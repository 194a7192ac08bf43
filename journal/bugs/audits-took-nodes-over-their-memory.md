# Audits took a node with large tiles over its memory

**How it showed.** Two nodes had four tiles of 32 MiB each, and `--memory 240M`. Before there were audits, each peaked at 217 MiB. With them, they peaked at 333 and 366 MiB.
Under a cgroup, they would have been killed.

**Cause.** A node keeps a specimen of its own, and fetches and runs another's. None of that was counted against `--memory`.

**Fix.** Room for specimens is set aside, and saved copies spill to make it. A node that has none even so keeps no specimen in memory.
The same job now peaks at 218 MiB.

**Test.** `test_audits_do_not_take_a_node_with_large_tiles_over_its_memory`.

**Cost.** A node with no room for four more tiles is audited only [by way of the disk](last-audit-could-be-left-out.md). That takes tiles of over 4 MiB, and under about 30 of them on a node that is full.
