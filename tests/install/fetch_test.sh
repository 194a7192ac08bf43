#!/bin/bash
# Inside another project, Bellows is optimised, and adds no program but its command and nothing to
# the installation. This reads the build's commands, since running them takes minutes.
set -euo pipefail
root=$(readlink -f "$(dirname "$0")/../..")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
set -x

cp "$root"/tests/install/fetching/CMakeLists.txt "$root/examples/heat.cpp" .
cmake -B build -G Ninja -DBELLOWS_URL="$root" -DFETCHCONTENT_SOURCE_DIR_BELLOWS="$root"
ninja -C build -t commands >lines
grep -q -- ' -O2 .*/src/hdf5/load.cpp$' lines
grep -q -- '++20 .* -c .*/heat.cpp$' lines
[[ $(grep -oP ' -o \K[^ .]+(?= )' lines | sort -r | xargs -n 1 basename | xargs) == "heat bellows" ]]
cmake --install build --prefix prefix
[[ ! -e prefix ]]
