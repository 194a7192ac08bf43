#!/bin/sh
# Usage: [MODEL=NAME] check.sh EXPECTED [-DNAME=VALUE...]
# Searches every state. EXPECTED is "kept", or a pattern for the promise that must break.
set -eu
expected=$1
shift

folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT
cp "$(dirname "$0")"/*.pml "$folder"
cd "$folder"

spin "$@" -a "${MODEL:-bellows}.pml"
cc "${OPTIMISE:--O1}" -w -DSAFETY -DNOREDUCE -DMEMLIM=16000 -o pan pan.c
./pan -n -m1000000 >report
grep -E 'violated|errors:|states, stored|elapsed' report

if [ "$expected" = kept ]; then
  grep -q 'errors: 0' report && ! grep -qE 'not completed|too small' report
else
  grep -qE "assertion violated ($expected) " report
fi
