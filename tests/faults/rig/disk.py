"""A disk of the job's own, which can be made full for every process at once, etcd included."""

import os
import subprocess
import threading

_SIZE = "1g"
_MORE_THAN_A_CHECKPOINT = 32 << 20


class Disk:
    """A tmpfs, so it needs root."""

    def __init__(self, folder):
        self._folder = folder
        folder.mkdir()
        options = f"size={_SIZE},mode=0700"
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "job", folder], check=True)

    def keep_full(self):
        """Returns a cure. A ledger moves off a full disk, and the 125 MB that it frees go too."""
        self._cut_quota()
        is_over = threading.Event()

        def take_what_is_freed():
            while not is_over.wait(0.05):
                room = os.statvfs(self._folder)
                if room.f_bfree * room.f_frsize > _MORE_THAN_A_CHECKPOINT:
                    self._cut_quota()

        taker = threading.Thread(target=take_what_is_freed, daemon=True)
        taker.start()
        return lambda: (is_over.set(), taker.join(), self._resize(_SIZE))

    def close(self):
        subprocess.run(["umount", "--lazy", self._folder], check=True)

    def _cut_quota(self):
        """To what is in use, which the job may change meanwhile."""
        while os.statvfs(self._folder).f_bfree:
            room = os.statvfs(self._folder)
            self._resize((room.f_blocks - room.f_bfree) * room.f_frsize)

    def _resize(self, size):
        subprocess.run(["mount", "-o", f"remount,size={size}", self._folder], capture_output=True)
