"""Child processes, watched from outside: when each began and ended, and what it used."""

import contextlib
import os
import select
import signal
import subprocess
import threading
import time
from pathlib import Path

# Put before a command, makes it end when we do, by whatever signal.
TETHERED = ["setpriv", "--pdeathsig", "KILL"]


class RunFailed(Exception):
    """The run cannot go on. The message is one line."""


class Process:
    def __init__(self, command, log, environment=None):
        self.ended = None
        self.exit_code = None
        self.usage = None
        with open(log, "ab") as output:
            self._child = subprocess.Popen(
                [*TETHERED, *command],
                # Linux shares busy cores by session, and each node stands for a machine.
                start_new_session=True,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env={**os.environ, **(environment or {})},
            )
        _reaper.watch(self._child.pid, self._reap)

    def folder(self):
        """What the system says of it."""
        return Path(f"/proc/{self._child.pid}")

    def kill(self):
        with contextlib.suppress(ProcessLookupError):  # It may be ending at this very moment.
            if self.ended is None:
                os.kill(self._child.pid, signal.SIGKILL)

    def _reap(self):
        _, status, self.usage = os.wait4(self._child.pid, 0)
        self.exit_code = self._child.returncode = os.waitstatus_to_exitcode(status)
        self.ended = time.time()


class _Reaper:
    """One thread for a thousand children, which notes each exit as it happens."""

    def __init__(self):
        self._poller = select.epoll()
        self._callbacks = {}
        threading.Thread(target=self._run, daemon=True).start()

    def watch(self, pid, on_exit):
        descriptor = os.pidfd_open(pid)
        self._callbacks[descriptor] = on_exit
        self._poller.register(descriptor, select.EPOLLIN)

    def _run(self):
        while True:
            for descriptor, _ in self._poller.poll():
                self._poller.unregister(descriptor)
                self._callbacks.pop(descriptor)()
                os.close(descriptor)


_reaper = _Reaper()


def output_of(command):
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    if done.returncode != 0:
        words = " ".join(os.path.basename(word) for word in map(str, command[:2]))
        raise RunFailed(f"{words} exited with {done.returncode}: {done.stderr.strip()[-200:]}")
    return done.stdout


def follow_lines(command, on_line, environment=None):
    """Starts a command, and hands each line that it prints to `on_line`, on another thread."""
    child = subprocess.Popen(
        [*TETHERED, *command],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        text=True,
        env={**os.environ, **(environment or {})},
    )

    def read():
        for line in child.stdout:
            on_line(line)

    reader = threading.Thread(target=read, daemon=True)
    reader.start()
    return child, reader
