#!/bin/bash
# Leaves `vmlinuz` and `initrd` in the current folder. Their Debian packages are only unpacked: to
# install them would change how this machine boots, and start an NFS server on it.
set -euo pipefail

kernel=$(apt-cache depends linux-image-amd64 | awk '/Depends/ { print $2 }')
apt-get download -q "$kernel" busybox-static nfs-kernel-server rpcbind libnfsidmap1 libwrap0
for package in *.deb; do dpkg -x "$package" unpacked; done
cp unpacked/boot/vmlinuz-* vmlinuz

mkdir -p root/{bin,host,proc}
cp unpacked/bin/busybox unpacked/sbin/rpcbind unpacked/usr/sbin/{exportfs,rpc.mountd,rpc.nfsd} \
  unpacked/usr/lib/x86_64-linux-gnu/lib*.so.? root/bin
cp "$(dirname "$0")/init.sh" root/init
(
  cd unpacked
  bin/busybox depmod -b . "$(ls lib/modules)"
  cd lib/modules/*
  modules=../../../../root/lib/modules/${PWD##*/}
  mkdir -p "$modules"
  grep -E '/(virtio_(pci|net|blk|console)|9pnet_virtio|9p|crc32c_generic|ext4|nfsd|nfsv[34]).ko:' modules.dep |
    tr -s ': ' '\n' | sort -u | xargs cp --parents -t "$modules" modules.dep
)
(cd root && find . | bin/busybox cpio -o -H newc) >initrd
rm -r ./*.deb unpacked root
