#!/bin/sh
# spot_node.sh 'NOTICE' JOB [NODE OPTIONS]: one node on a spot machine.
#
# NOTICE is a command that succeeds once the machine has been given notice, and fails until then.
# It is run every second. One that hangs is ended, and run again.
notice=$1
shift
(
  # This script becomes the node, which keeps its process id.
  while kill -0 $$ 2>/dev/null; do
    if timeout --kill-after=1 2 sh -c "$notice" >/dev/null; then
      kill -TERM $$
      break
    fi
    sleep 1
  done
) &
exec bellows node "$@" --preemptible
