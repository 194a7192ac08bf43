#!/bin/sh
# batch_node.sh JOB [NODE OPTIONS]: one node, as a job of any batch system.
#
# A node drains when it gets SIGTERM. Batch systems warn of the end with SIGTERM, SIGUSR1 or SIGUSR2,
# and send that to the script or to all its processes. Here each of them makes the node drain.
env --ignore-signal=USR1,USR2 bellows node "$@" &
node=$!
trap 'kill -TERM "$node"' TERM USR1 USR2

# A signal ends a wait, but not the node.
while kill -0 "$node" 2>/dev/null; do wait "$node"; done
wait "$node"
