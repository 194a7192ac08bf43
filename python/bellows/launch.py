"""How this interpreter was started. For a job, `bellows` has preloaded the runtime into it."""

import ctypes
import os
import sys
import threading

_NAME = "libbellows.so"
_OPENSSL = ("/libcrypto.so.3", "/libssl.so.3")
_FOLDER = os.path.dirname(os.path.abspath(__file__))
_IS_PRELOADED = hasattr(ctypes.CDLL(None), "bellows_run")

LIBRARY = _NAME if _IS_PRELOADED else os.path.join(_FOLDER, _NAME)
IS_FOR_JOB = "BELLOWS_KEPT_INPUTS" in os.environ

if IS_FOR_JOB and not _IS_PRELOADED:
    sys.exit(f"bellows: {sys.executable} does not load {_NAME} from LD_PRELOAD")
if _IS_PRELOADED:  # The program's own commands have no use for it.
    _before, _, _after = os.environ.get("LD_PRELOAD", "").partition(_NAME)
    _kept = [one for one in _after.split(":") if not one.endswith(_OPENSSL)]
    os.environ["LD_PRELOAD"] = (_before + ":".join(_kept)).strip(":")


def refuse_other_thread() -> None:
    """A node's own file calls would pass for that thread's. An exception would end only it."""
    if IS_FOR_JOB and threading.current_thread() is not threading.main_thread():
        print("a job must call run() on Python's main thread", file=sys.stderr, flush=True)
        os._exit(1)


def forget_job() -> None:
    """After run(), so that no command which is given `os.environ` takes itself for the job's."""
    for name in "BELLOWS_KEPT_INPUTS", "BELLOWS_CLOSE":
        os.environ.pop(name, None)
