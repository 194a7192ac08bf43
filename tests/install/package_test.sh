#!/bin/bash
# Kestrel, and a program that is built against the archive, run with no library of the machine's but
# the C library's and the compiler's. The .deb names the others.
set -euo pipefail
build=$(readlink -f "$1")
root=$(readlink -f "$(dirname "$0")/../..")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
set -x

"$root/tools/package.sh" "$build" .
[[ $(dpkg-deb --field ./*.deb Depends) == etcd-server,*libhdf5* ]]
mkdir prefix
tar -C prefix --strip-components=1 -xf ./*.tar.gz

read -ra flags <<<"$(pkg-config --cflags --libs "$work/prefix/lib/pkgconfig/bellows.pc")"
for flag in "${flags[@]}"; do [[ $flag != -l:* || -e prefix/lib/bellows/${flag#-l:} ]]; done
ls prefix/share/doc/bellows/{README.md,docs/tutorial.md}
cc prefix/share/doc/bellows/examples/heat.c "${flags[@]}" -o heat
[[ $(./heat 128 20) == "$("$build/bin/heat-c" 128 20)" ]]
if ldd heat prefix/bin/* | grep '=>' | grep -vE "$work/prefix/|lib(c|m|resolv|stdc\+\+|gcc_s)\.so"; then
  exit 1
fi

kestrel=(kestrel --grid "16,16,16" --steps 20)
expected=$("$build/bin/kestrel" "${kestrel[@]:1}" | awk '/^digest/ { print $2 }')
env PATH=/nowhere prefix/bin/bellows run job --nodes 2 -- "${kestrel[@]}" | grep "$expected"
ls job/program/*/bin/kestrel # The job runs a copy of its own.
