#!/usr/bin/python3
"""end_strays.py NAME=VALUE ends the processes that have this in their environment, and fails if
there were any. `./run test` marks each stage so, since a stray may have left its parent's session.
"""

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

GRACE_S = 10  # For a process that has been killed, and is on its way out.


def marked(mark):
    """Their command lines, by process id."""
    found = {}
    for folder in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if mark in (folder / "environ").read_bytes().split(b"\0"):
                command = (folder / "cmdline").read_text(errors="replace")
                found[int(folder.name)] = command.replace("\0", " ")
    return found


def main(mark):
    deadline = time.monotonic() + GRACE_S
    while (strays := marked(mark.encode())) and time.monotonic() < deadline:
        time.sleep(0.2)
    for pid, command in strays.items():
        print(f"Left behind: {pid} {command}")
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    return 1 if strays else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
