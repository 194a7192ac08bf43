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
# A tree at /bellows is not to be taken for the headers' folder.
if grep -r --include='*.cmake' --include='*.pc' '' prefix | sed 's|include/bellows/||g' |
  grep -F -e "$root/" -e "$build/"; then
  echo "The installed package points back into the tree."
  exit 1
fi

cp -r "$root/tests/install/project" project
cp "$root/examples/heat.cpp" project
cmake -S project -B project/build -G Ninja -DCMAKE_PREFIX_PATH="$work/prefix" \
  -DCMAKE_CXX_FLAGS="-Wall -Wextra -Wpedantic -Werror" -DCMAKE_NO_SYSTEM_FROM_IMPORTED=ON
cmake --build project/build

"$build/bin/bellows" run inside --nodes 1 -- "$build/bin/heat" 128 20
prefix/bin/bellows run outside --nodes 2 -- project/build/heat 128 20
digest() { prefix/bin/bellows events "$1" | grep -o '"digest": *"[^"]*"'; }
expected=$(digest inside)
[[ $(digest outside) == "$expected" ]]

# Whole programs in C and in Fortran, with pkg-config and with CMake, and no C++ compiler named.
mkdir other
cp "$root/tests/install/fortran/CMakeLists.txt" "$root"/examples/{heat.c,elastic/{kernels,main}.f90} other
PKG_CONFIG_PATH=$(dirname "$(find "$work/prefix" -name bellows.pc)")
export PKG_CONFIG_PATH
read -ra c_flags <<<"$(pkg-config --cflags --libs bellows)"
read -ra fortran_flags <<<"$(pkg-config --cflags --libs bellows-fortran)"
cc -std=c99 -O0 other/heat.c "${c_flags[@]}" -o heat-c
gfortran -O2 other/{kernels,main}.f90 "${fortran_flags[@]}" -o elastic
sed -n '/^module heat/,/^end program/p' "$root/docs/c-and-fortran.md" >other/page.f90
gfortran -O2 -Wall -Wextra -Werror other/page.f90 "${fortran_flags[@]}" -o page
sed -n '/^module settle/,/^end program/p' "$root/docs/c-and-fortran.md" >other/settle.f90
gfortran -O2 -Wall -Wextra -Werror other/settle.f90 "${fortran_flags[@]}" -o settle
cmake -S other -B other/build -G Ninja -DCMAKE_PREFIX_PATH="$work/prefix" -DCMAKE_BUILD_TYPE=Debug
cmake --build other/build

prefix/bin/bellows run in-c --nodes 2 -- ./heat-c 128 20
[[ $(digest in-c) == "$expected" ]]
expected=$("$build/bin/elastic" 24 20 18 30 30)
[[ $(./elastic 24 20 18 30 30) == "$expected" && $(other/build/elastic 24 20 18 30 30) == "$expected" ]]

# `./run install` builds only this target.
commands=$(ninja -C "$build" -t commands installed)
for library in prefix/lib*/*.a; do grep -qF "${library##*/}" <<<"$commands"; done

# A shared library with a marked function, built with the program's flags and bound as it is loaded.
cat >marked.c <<'END'
#include <bellows/vectorise.hpp>
BELLOWS_VECTORISED int marked(void) { return 0; }
int call_marked(void) { return marked(); }
END
cc -shared -fPIC -Wl,-z,now marked.c "${c_flags[@]}" -o libmarked.so
cc other/heat.c "${c_flags[@]}" -Wl,--no-as-needed "$work/libmarked.so" -o heat-marked
[[ $(./heat-marked 128 20) == "$(./heat-c 128 20)" ]]
