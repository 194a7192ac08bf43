# A node that was added from outside a container died at once

**How it showed.** `bellows run` was in a pid namespace of its own, as in a container that shares the host's network. `bellows add` on the host said that it had started a node, but the job never grew.

**Cause.** An added node is tied to `run` by a socket, and is killed when that closes. `run` could see no process id for it, took it for another user's, and closed the socket.

**Fix.** Only the user id decides who is trusted.

**Test.** `test_a_node_is_added_from_outside_the_pid_namespace_of_run` in `tests/e2e/test_commands_end.py`.
