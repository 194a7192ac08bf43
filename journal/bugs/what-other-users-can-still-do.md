# What other users can still do to a job

**How it showed.** Four things, none of which changes an answer.

- Someone who may write in the folder above `--scratch`, as in a project's folder without the sticky bit, can swap a node's folder for theirs and read the tiles that spill. They can rename JOB too.
- Someone who may write to a site's etcd can hold up releases and recoveries, by filling it or by writing over the record without pause.
- Before Linux 5.6, or where `pidfd_getfd` is forbidden, idle connections can use up a private ledger's descriptors.
- Someone who floods the local socket of `bellows run` can make a node from `add` outlive it.

**Cause.** Folders are used by name. A site's etcd is the site's to guard. etcd does not drop silent connections by itself. Anyone may connect to an abstract socket.

**Still open.** Folders that everyone can write in are refused, but refusing a group's would refuse the usual place for a job; `chmod +t` closes that hole, and using folders by descriptor would, which has not been tried.
A private ledger avoids the second. The third needs a proxy in front of etcd, and the fourth a socket with permissions, which not every file system can hold; neither has been tried.

**Test.** Expected to fail: three tests in `tests/e2e/test_strangers.py`, and `test_another_user_of_a_sites_etcd_holds_up_no_release` in `tests/e2e/test_ledger_data.py`.
