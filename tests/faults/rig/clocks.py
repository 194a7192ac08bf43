"""Wrong clocks: a preloaded library shifts the date, and a time namespace the uptime."""

import subprocess

from .programs import BIN


def why_no_wrong_clocks():
    if subprocess.run(["unshare", "--time", "true"], capture_output=True).returncode:
        return "needs root, for time namespaces"
    return None


def launcher(seconds):
    """What to put before a command, so that its date is so far ahead, or behind."""
    uptime = ("unshare", "--time", "--monotonic", str(abs(seconds)))
    return (*uptime, "env", f"LD_PRELOAD={BIN / 'libwrong_clock.so'}", f"CLOCK_SKEW_S={seconds}")
