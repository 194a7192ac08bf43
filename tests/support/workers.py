"""Keeps pytest's workers out of each other's way, and out of their caller's."""

import ctypes
import os
import signal
import subprocess

_CLONE_NEWNET = 0x40000000
# Like a machine's: loopback, and one card that leads nowhere.
_NETWORK = """
link set lo up
link add eth0 type veth peer name far0
link set far0 up
link set eth0 up
addr add 192.0.2.2/24 dev eth0
route add default via 192.0.2.1
"""


def isolate(config):
    """For pytest_configure()."""
    # Children inherit an ignored SIGHUP, as from nohup, and Bellows honours that.
    signal.signal(signal.SIGHUP, signal.SIG_DFL)
    if not hasattr(config, "workerinput"):
        return
    # Linux shares the processors between sessions, and each node of `bellows run` has one. So each
    # worker gets one too, or all the tests would split one share with the compilers.
    if os.getsid(0) != os.getpid():
        os.setsid()
    # A port of a node that was killed must refuse calls, so no other test may take it. Only root
    # can have a network of its own.
    if ctypes.CDLL(None).unshare(_CLONE_NEWNET) == 0:
        subprocess.run(["ip", "-batch", "-"], input=_NETWORK, text=True, check=True)
