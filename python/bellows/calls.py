"""The runtime's calls into the interpreter: their threads, and their exceptions."""

import contextlib
import ctypes
import gc
import importlib
import linecache
import os
import sys
import threading
import traceback
from collections.abc import Callable, Iterator
from typing import Any

from bellows import native, state

_PTHREAD_KEYS_MAX = 1024
_MOST_FRAMES = 8
_thread = threading.local()


def thread_state_key() -> int:
    """The pthread key under which the interpreter finds the calling thread's stack of frames."""
    own_state = ctypes.pythonapi["PyGILState_GetThisThreadState"]
    value_of = ctypes.PyDLL(None)["pthread_getspecific"]
    own_state.restype = value_of.restype = ctypes.c_void_p
    return next(key for key in range(_PTHREAD_KEYS_MAX) if value_of(key) == own_state())


def keep_thread_state() -> None:
    """Otherwise ctypes makes one for every call, which maps and unmaps memory."""
    if not hasattr(_thread, "is_kept"):
        _thread.is_kept = True
        ctypes.pythonapi.PyGILState_Ensure()


def describe(error: BaseException) -> str:
    """A traceback in one line, as a job's history takes it, with the innermost frame first."""
    frames = [
        f"{os.path.basename(frame.filename)}:{frame.lineno} in {frame.name}"
        + (f" `{frame.line}`" if frame.line else "")
        for frame in reversed(traceback.extract_tb(error.__traceback__))
        if os.path.dirname(frame.filename) != os.path.dirname(__file__)
    ]
    text = "".join(traceback.format_exception_only(type(error), error)).strip()
    if "read-only" in text or "readonly" in text:
        text += " (what tile.read() gives is read-only, and so are arrays from before run())"
    return f"{text}, at {', called from '.join(frames[:_MOST_FRAMES])}" if frames else text


def serve(code: Callable[[], Any]) -> Any:
    """Lets no exception out, since ctypes would only print it and carry on."""
    try:
        return code()
    except native.MustReturn:
        return None
    except BaseException as error:
        message = describe(error)
    native.fail(message.encode(errors="replace"))
    return None


def serve_body(body: Callable[[], bool]) -> bool:
    """One that was given up may have left a file open in a cycle of objects, and so locked."""
    goes_on = serve(body)
    if goes_on is None:
        gc.collect()
    return bool(goes_on)


def import_rest_of_numpy() -> None:
    """It imports these at their first use, when they could no longer become inputs."""
    for name in ("fft", "linalg", "ma", "polynomial", "random"):
        importlib.import_module(f"numpy.{name}")
    for name in ("bz2", "gzip", "lzma", "mmap", "zipfile", "encodings.cp437", "encodings.latin_1"):
        try:
            importlib.import_module(name)
        except ImportError:  # This Python was built without it. Now nothing looks for it again.
            sys.modules[name] = None  # type: ignore[assignment]


@contextlib.contextmanager
def sources_in_memory() -> Iterator[None]:
    """Reads the program's own modules, which makes them inputs even if bytecode stood in for them.
    After that no traceback or warning opens a file, which might be no input."""
    for module in state.own_modules():
        linecache.getlines(module.__file__ or "")
    usual = {name: vars(linecache)[name] for name in ("updatecache", "checkcache")}
    vars(linecache).update(dict.fromkeys(usual, lambda *_, **__: []))
    try:
        yield
    finally:
        vars(linecache).update(usual)
