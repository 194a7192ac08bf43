# Floods untied a node from `run`, and locked the ledger on an old kernel

**How it showed.** While another user filled the queue of `run`'s local socket, `add` took it for absent, and its nodes outlived `run`. And before Linux 5.6, or in a container that forbids
`pidfd_getfd`, idle connections used up a private ledger's descriptors, so that no node could be released.

**Cause.** Anyone may connect to an abstract socket. etcd keeps silent connections for ever, and they could be ended only by borrowing its sockets.

**Fix.** `run` has a second socket, which only its owner can reach, through `/proc`. Where sockets cannot be borrowed, etcd listens on files in a private folder, and a small process of ours holds its
ports and ends the idlest connections.

**Test.** `test_a_node_that_is_added_during_a_flood_is_tied_to_run`, `test_idle_connections_lock_no_one_out_where_sockets_cannot_be_borrowed` and
`test_a_ledger_of_three_serves_where_sockets_cannot_be_borrowed` in `tests/e2e/test_strangers.py`.

**Cost.** On such a kernel, one more process, and one more hop for each request to the ledger.
