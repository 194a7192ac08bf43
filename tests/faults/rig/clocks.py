"""Wrong clocks: libfaketime shifts the date, and a time namespace the time since booting."""

import subprocess
from pathlib import Path


def _library():
    return next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


def why_no_wrong_clocks():
    if not _library():
        return "needs libfaketime"
    if subprocess.run(["unshare", "--time", "true"], capture_output=True).returncode:
        return "needs root, for time namespaces"
    return None


def launcher(seconds):
    """What to put before a command, so that its date is so far ahead, or behind."""
    uptime = ("unshare", "--time", "--monotonic", str(abs(seconds)))
    settings = (f"FAKETIME={seconds:+}", "FAKETIME_DONT_FAKE_MONOTONIC=1")
    return (*uptime, "env", f"LD_PRELOAD={_library()}", *settings)


def tidy_up_after(pid):
    """libfaketime leaves these behind when it is killed."""
    for name in (f"faketime_shm_{pid}", f"sem.faketime_sem_{pid}"):
        Path("/dev/shm", name).unlink(missing_ok=True)
