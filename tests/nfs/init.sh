#!/bin/busybox sh
# shellcheck shell=dash
# A guest's first process. It takes the host's files as its own, read-only, and then runs each line
# that comes in on its console. The image's programs are in /run/image, and /media can be written.
set -e
/bin/busybox --install /bin
mount -t proc proc /proc
modprobe -a virtio_pci virtio_net virtio_blk virtio_console 9pnet_virtio 9p crc32c_generic ext4 \
  nfsd nfsv3 nfsv4

mount -t 9p -o trans=virtio,ro,cache=loose,msize=512000 host /host
cd /host
mount -t 9p -o trans=virtio,msize=512000 output media
mount -t proc proc proc
mount -t sysfs sys sys
mount -t devtmpfs dev dev
mkdir dev/shm
for folder in dev/shm run var/lib; do mount -t tmpfs -o mode=755 memory $folder; done
cp -a /bin run/image
mount --move . /

exec <>dev/hvc0 >&0
stty raw -echo
echo ready
exec chroot . /usr/bin/env PATH=/usr/sbin:/usr/bin:/run/image TMPDIR=/run sh -c 'cat | sh'
