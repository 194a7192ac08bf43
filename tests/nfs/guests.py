"""An NFS server and its clients, each with a kernel of its own under QEMU.

Their network joins only them. Processors are emulated, so it needs neither KVM nor root.
"""

import contextlib
import itertools
import select
import shlex
import signal
import socket
import subprocess

from harness import wait_until

PATIENCE_S = 600
SERVER = "10.0.0.1"
SHARED = "/mnt"  # On every guest.

_SERVE = f"""
mkfs.ext4 -q /dev/vda; mount /dev/vda {SHARED}; mount -t nfsd nfsd /proc/fs/nfsd
mkdir -p /var/lib/nfs/v4recovery /run/rpcbind; touch /var/lib/nfs/etab /var/lib/nfs/rmtab
export LD_LIBRARY_PATH=/run/image
echo _rpc:x:1:1::/: | cat /etc/passwd - >/run/passwd; mount --bind /run/passwd /etc/passwd
rpcbind  # It runs as that user.
exportfs -i -o rw,sync,no_root_squash,no_subtree_check,fsid=0 10.0.0.0/24:{SHARED}
rpc.mountd
"""


class GuestProcess:
    """As the harness's `Process`, but in a guest."""

    def __init__(self, guest, command, stem):
        self._guest, self._stem = guest, guest.folder / stem
        at = f"/media/{stem}"
        line = f"setsid {shlex.join(command)} </dev/null >{at}.out 2>{at}.err"
        self.pid = int(guest.ask(f"({line} & echo $!; wait $!; echo $? >{at}.code) &"))

    def _read(self, ending):
        path = self._stem.with_suffix(ending)
        return path.read_text() if path.exists() else ""

    stdout = property(lambda self: self._read(".out"))
    stderr = property(lambda self: self._read(".err"))
    running = property(lambda self: not self._read(".code"))

    def signal(self, number):
        self._guest.shell(f"kill -{int(number)} {self.pid}")

    def wait(self):
        """Returns the exit code."""
        return int(wait_until(lambda: self._read(".code"), f"{self._stem} to end", PATIENCE_S))


class Guest:
    """Sees the host's files read-only, and `folder` as /media. `wires` are sockets to others."""

    def __init__(self, number, image, folder, wires, disk=None):
        self.address, self.folder = f"10.0.0.{number}", folder
        self._numbers = itertools.count()
        folder.mkdir()
        options = f"""-accel tcg -cpu Westmere -smp 2 -m 2G -nodefaults -display none -no-reboot
            -kernel {image}/vmlinuz -initrd {image}/initrd -append 'console=ttyS0 panic=-1'
            -serial file:{folder}/kernel.log -chardev stdio,id=shell
            -device virtio-serial -device virtconsole,chardev=shell
            -virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap
            -virtfs local,path={folder},mount_tag=output,security_model=none
            -netdev hubport,id=card,hubid=0
            -device virtio-net,netdev=card,mac=52:54:00:00:00:0{number},romfile="""
        wires = [wire.fileno() for wire in wires]
        for n in wires:
            options += f" -netdev socket,id=w{n},fd={n} -netdev hubport,id=p{n},hubid=0,netdev=w{n}"
        if disk:
            options += f" -drive file={disk},format=raw,if=virtio,cache=unsafe"
        self._qemu = subprocess.Popen(
            ["qemu-system-x86_64", *shlex.split(options)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            pass_fds=wires,
            text=True,
        )

    def _answer(self):
        assert select.select([self._qemu.stdout], [], [], PATIENCE_S)[0], f"{self.folder} is silent"
        return self._qemu.stdout.readline().strip()

    def ask(self, line):
        """Runs a line that prints one line."""
        print(line, file=self._qemu.stdin, flush=True)
        return self._answer()

    def connect(self):
        assert self._answer() == "ready", (self.folder / "kernel.log").read_text()[-3000:]
        self.shell(
            f"busybox hostname {self.folder.name}; busybox ip link set lo up;"
            f"busybox ip addr add {self.address}/24 dev eth0; busybox ip link set eth0 up"
        )

    def spawn(self, command, name):
        return GuestProcess(self, command, f"{next(self._numbers):03}-{name}")

    def run(self, command, name):
        """Runs a command that must succeed, and returns what it printed."""
        process = self.spawn(command, name)
        assert process.wait() == 0, f"{command} on {self.folder.name}: {process.stderr}"
        return process.stdout

    def shell(self, script):
        return self.run(["sh", "-ec", script], "sh")

    def signal(self, number):
        """SIGSTOP freezes the whole machine, with whatever it has not yet sent to the server."""
        self._qemu.send_signal(number)

    def close(self):
        with self._qemu:
            self.signal(signal.SIGKILL)


@contextlib.contextmanager
def site(image, folder, mount_options, lease_s=90):
    """Gives the server and two clients."""
    with contextlib.ExitStack() as stack:
        disk = folder / "disk"
        with disk.open("w") as file:
            file.truncate(4 << 30)
        stack.callback(disk.unlink)
        near, far = zip(*(map(stack.enter_context, socket.socketpair()) for _ in range(2)))
        plans = [("server", near, disk), ("east", far[:1], None), ("west", far[1:], None)]
        guests = [
            stack.enter_context(contextlib.closing(Guest(number, image, folder / name, *parts)))
            for number, (name, *parts) in enumerate(plans, 1)
        ]
        for guest in guests:
            guest.connect()
        guests[0].shell(f"{_SERVE} rpc.nfsd --grace-time 10 --lease-time {lease_s} 8")
        path = SHARED if "vers=3" in mount_options else "/"
        for client in guests[1:]:
            client.shell(
                f"busybox mount -t nfs -o addr={SERVER},{mount_options} {SERVER}:{path} {SHARED}"
            )
        yield guests
