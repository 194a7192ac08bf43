"""Processes that die with whoever started them."""

import contextlib
import os
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# The kernel ties a child's life to the thread that started it, so one lasting thread starts all.
_parent = ThreadPoolExecutor(1)


def spawn(command, **options):
    tied = ["setpriv", "--pdeathsig", "KILL", *map(str, command)]
    options |= {"stdin": subprocess.DEVNULL, "start_new_session": True}
    return _parent.submit(subprocess.Popen, tied, **options).result()


def is_stopped(pid):
    stats = Path(f"/proc/{pid}/task").glob("*/stat")
    return all(stat.read_text().rpartition(")")[2].split()[0] == "T" for stat in stats)


class Process:
    """A command in the background. Signals go to its whole process group."""

    def __init__(self, command, log, on_exit=None):
        self.log = log
        with log.open("a") as file:
            self._popen = spawn(command, stdout=file, stderr=file)
        self.pid = self._popen.pid
        self._on_exit = on_exit
        self._waiter = threading.Thread(target=self._wait, daemon=True)
        self._waiter.start()

    @property
    def code(self):
        return self._popen.returncode

    @property
    def running(self):
        return self._waiter.is_alive()

    def signal(self, number):
        if self.code is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.pid, number)

    def child(self, name):
        """The id of the one child that runs this program."""
        found = []
        for stat in Path("/proc").glob("[0-9]*/stat"):
            with contextlib.suppress(OSError):
                head, _, tail = stat.read_text().rpartition(")")
                if head.endswith(f"({name}") and int(tail.split()[1]) == self.pid:
                    found.append(int(stat.parent.name))
        if not found:
            raise ProcessLookupError(f"no {name} is running")
        (pid,) = found
        return pid

    def kill(self):
        self.signal(signal.SIGKILL)
        self._waiter.join()

    def last_words(self):
        return "".join(self.log.read_text(errors="replace").splitlines()[-1:])

    def _wait(self):
        self._popen.wait()
        if self._on_exit:
            self._on_exit(self)
