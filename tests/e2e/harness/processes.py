"""Processes that a test owns. Each is ended by its id, and none outlives the test."""

import contextlib
import os
import re
import subprocess
import time
from pathlib import Path

# How long anything may take before it counts as hung. Tests wait for conditions, never for this.
PATIENCE_S = 120


def wait_until(condition, what, timeout=PATIENCE_S):
    """Polls until `condition()` is true, and returns its value."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {timeout} s for {what}"
        time.sleep(0.02)
    return value


def is_alive(pid):
    """False also for a process that has ended but has not been reaped."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] not in "ZX"
    except OSError:
        return False


def signal_all(pids, number):
    """Any of them may have ended since they were listed, or be ended by one that is woken first."""
    for pid in list(pids):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def children_of(pid):
    """The process, or any of its threads, may end meanwhile."""
    children = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in list(Path(f"/proc/{pid}/task").iterdir()):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                children += map(int, (thread / "children").read_text().split())
    return children


class Process:
    """A command in the background, with its output in files.

    It has a session of its own, and so the same share of the processors as a node of `bellows run`.
    """

    def __init__(self, command, log_stem, env=None):
        self._out = Path(f"{log_stem}.out")
        self._err = Path(f"{log_stem}.err")
        with self._out.open("w") as out, self._err.open("w") as err:
            self._popen = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=err,
                env=env,
                start_new_session=True,
            )
        self.pid = self._popen.pid

    @property
    def stdout(self):
        return self._out.read_text()

    @property
    def stderr(self):
        return self._err.read_text()

    @property
    def running(self):
        return self._popen.poll() is None

    def signal(self, number):
        self._popen.send_signal(number)

    def wait(self, timeout=PATIENCE_S):
        """Returns the exit code."""
        return self._popen.wait(timeout)

    def kill(self):
        self._popen.kill()
        self._popen.wait()


def status_field(pid, name):
    return int(re.search(rf"{name}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1])
