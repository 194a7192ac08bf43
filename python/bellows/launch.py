"""Gets the runtime into the interpreter before that opens its first file.

Only then can a job hold the script and its modules fixed. Nodes are started so. At first,
`bellows create` does not know what the program is, and so the interpreter starts itself again.
"""

import ctypes
import importlib
import os
import sys
import threading

_NAME = "libbellows.so"
_FOLDER = os.path.dirname(os.path.abspath(__file__))
_IS_PRELOADED = hasattr(ctypes.CDLL(None), "bellows_run")
_ENVIRONMENT = dict(os.environ)

LIBRARY = _NAME if _IS_PRELOADED else os.path.join(_FOLDER, _NAME)
IS_FOR_JOB = "BELLOWS_KEPT_INPUTS" in _ENVIRONMENT

if _IS_PRELOADED:  # The program's own commands have no use for it.
    os.environ["LD_PRELOAD"] = _ENVIRONMENT.get("LD_PRELOAD", "").replace(_NAME, "").strip(":")


def refuse_other_thread() -> None:
    """A node's own file calls would pass for that thread's. An exception would end only it."""
    if IS_FOR_JOB and threading.current_thread() is not threading.main_thread():
        print("a job must call run() on Python's main thread", file=sys.stderr, flush=True)
        os._exit(1)


def _compilers_libraries() -> list[str]:
    """Those in use. The runtime would load the system's, which may be too old for conda."""
    with open("/proc/self/maps") as maps:
        paths = {line.split()[-1] for line in maps}
    return [
        os.path.join(os.path.dirname(path), name)
        for name in ("libstdc++.so.6", "libgcc_s.so.1")
        for path in paths
        if os.path.basename(path).startswith(name)
    ]


def _start_again_if_unwatched() -> None:
    """As early as possible, since all that the script has done so far is done again."""
    if _IS_PRELOADED or not IS_FOR_JOB:
        return
    if _NAME in _ENVIRONMENT.get("LD_PRELOAD", ""):
        sys.exit(f"bellows: {sys.executable} does not load {_NAME} from LD_PRELOAD")
    importlib.import_module("numpy")  # For the libraries that it loads.
    # The same as preload_runtime() in src/cli/local/preload.cpp.
    environment = _ENVIRONMENT | {
        "PYTHONDONTWRITEBYTECODE": "1",
        "PYTHONHASHSEED": "0",
        "NUMBA_NUM_THREADS": "1",
    }
    for name, value in (
        ("LD_PRELOAD", ":".join([_NAME, *_compilers_libraries()])),
        ("LD_LIBRARY_PATH", _FOLDER),
    ):
        environment[name] = ":".join(filter(None, (_ENVIRONMENT.get(name), value)))
    if not sys.orig_argv:  # See kPythonStarter there.
        os.execve(sys.argv[1], sys.argv[1:], environment)
    os.execve(sys.executable, sys.orig_argv, environment)


_start_again_if_unwatched()
