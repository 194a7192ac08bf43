"""Hosts that cannot see each other's processes, as real machines cannot.

Bellows looks a peer's process up only if both have one boot id and one namespace of process ids.
So a boot id for each host parts them, and leaves their ids and signals as the rig knows them.
"""

import functools
import subprocess
import uuid

_BOOT_ID = "/proc/sys/kernel/random/boot_id"
_OWN_MOUNTS = ("unshare", "--mount", "--propagation", "slave")


@functools.cache
def _can_be_parted():
    trial = [*_OWN_MOUNTS, "mount", "--bind", "/dev/null", _BOOT_ID]
    return subprocess.run(trial, capture_output=True).returncode == 0


def launcher(host, folder):
    """Empty without root, and all hosts then see each other's deaths."""
    if not _can_be_parted():
        return ()
    path = folder / f"{host}.boot_id"
    if not path.exists():
        path.write_text(f"{uuid.uuid4()}\n")
    return (*_OWN_MOUNTS, "sh", "-c", f'mount --bind "$0" {_BOOT_ID} && exec "$@"', path)
