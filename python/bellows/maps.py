"""The position of an mmap is state, unless each call seeks before it reads."""

import contextlib
import ctypes
import gc
import mmap
import os
import threading
from collections.abc import Iterator
from typing import Any

_USUAL = vars(mmap.mmap)["seek"]
_last_seekers: dict[int, int] = {}  # Threads, by the maps' ids.
_thread = threading.local()


def _seek(mapped: mmap.mmap, position: int, whence: int = os.SEEK_SET, /) -> Any:
    if whence != os.SEEK_CUR:
        _last_seekers[id(mapped)] = threading.get_ident()
        getattr(_thread, "positions", {}).pop(id(mapped), None)
    return _USUAL(mapped, position, whence)


def _install(seek: Any) -> None:
    gc.get_referents(vars(mmap.mmap))[0]["seek"] = seek
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(mmap.mmap))


@contextlib.contextmanager
def followed() -> Iterator[None]:
    _install(_seek)
    try:
        yield
    finally:
        _install(_USUAL)


def begin_call(maps: list[mmap.mmap]) -> None:
    _thread.positions = {id(one): one.tell() for one in maps if not one.closed}


def has_read_on(mapped: mmap.mmap) -> bool:
    """Whether this call has moved it without seeking. Another thread's seek may have moved it."""
    own = threading.get_ident()
    first = _thread.positions.get(id(mapped))
    is_moved = first is not None and (mapped.closed or mapped.tell() != first)
    return is_moved and _last_seekers.get(id(mapped), own) == own
