#!/bin/bash
# Installs a build, moves the prefix, and builds the heat example against it outside the tree. On two
# nodes, that program must give the digest of the one built in the tree.
set -euo pipefail
build=$(readlink -f "$1")
root=$(readlink -f "$(dirname "$0")/../..")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

cmake --install "$build" --prefix "$work/first" >/dev/null
mv first prefix
if grep -rF --include='*.cmake' -e "$root/" -e "$build/" prefix; then
  echo "The installed package points back into the tree."
  exit 1
fi

cp -r "$root/tests/install/project" project
cp "$root/examples/heat.cpp" project
cmake -S project -B project/build -G Ninja -DCMAKE_PREFIX_PATH="$work/prefix"
cmake --build project/build

"$build/bin/bellows" run inside --nodes 1 -- "$build/bin/heat" 128 20
prefix/bin/bellows run outside --nodes 2 -- project/build/heat 128 20
digest() { prefix/bin/bellows events "$1" | grep -o '"digest": *"[^"]*"'; }
expected=$(digest inside)
[[ $(digest outside) == "$expected" ]]
