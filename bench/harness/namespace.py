"""Network namespaces that have no name, and so cannot outlive the processes that use them."""

import contextlib
import ctypes
import os
import subprocess
from pathlib import Path

_CLONE_NEWNET = 0x40000000
_libc = ctypes.CDLL(None, use_errno=True)


def _check(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _open_current():
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


@contextlib.contextmanager
def _coming_back():
    home = _open_current()
    try:
        yield
    finally:
        _check(_libc.setns(home, _CLONE_NEWNET))
        os.close(home)


class Namespace:
    def __init__(self, descriptor):
        self._descriptor = descriptor
        self.path = f"/proc/{os.getpid()}/fd/{descriptor}"

    @classmethod
    def current(cls):
        return cls(_open_current())

    @classmethod
    def create(cls):
        with _coming_back():
            _check(_libc.unshare(_CLONE_NEWNET))
            return cls.current()

    def close(self):
        os.close(self._descriptor)

    @contextlib.contextmanager
    def entered(self):
        """Sockets and processes that this thread makes meanwhile belong to the namespace."""
        with _coming_back():
            _check(_libc.setns(self._descriptor, _CLONE_NEWNET))
            yield

    def set(self, setting, value):
        with self.entered():
            Path("/proc/sys/net", setting).write_text(str(value))

    def batch(self, tool, lines):
        """Runs lines of `ip` or `tc`, and returns what they print."""
        with self.entered():
            done = subprocess.run(
                [*tool.split(), "-batch", "-"],
                input="\n".join(lines),
                text=True,
                stdout=subprocess.PIPE,
                check=True,
            )
        return done.stdout
