"""Gives each call its own position in the program's mmaps, which it must set before it reads."""

import contextlib
import ctypes
import gc
import mmap
import os
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import Any

_READINGS = ("read", "read_byte", "readline")
_USUAL = {name: vars(mmap.mmap)[name] for name in (*_READINGS, "seek", "tell", "find", "rfind")}
_watched: set[int] = set()
_lock = threading.RLock()
_thread = threading.local()

Positions = dict[int, int | None]
"""By the maps' ids. None for one that was read from wherever it stood."""


def _in_own_position(name: str) -> Callable[..., Any]:
    def method(mapped: mmap.mmap, /, *arguments: Any) -> Any:
        positions, key = getattr(_thread, "positions", None), id(mapped)
        if positions is None or key not in _watched:
            return _USUAL[name](mapped, *arguments)
        with _lock:
            shared, own = _USUAL["tell"](mapped), positions.get(key)
            _USUAL["seek"](mapped, shared if own is None else own)
            try:
                result = _USUAL[name](mapped, *arguments)
                now = _USUAL["tell"](mapped)
            finally:
                _USUAL["seek"](mapped, shared)
        is_set = name == "seek" and arguments[1:] != (os.SEEK_CUR,) and key not in positions
        if own is not None or is_set:
            positions[key] = now
        elif now != shared:
            positions[key] = None
        return result

    return method


def _install(methods: dict[str, Any]) -> None:
    gc.get_referents(vars(mmap.mmap))[0].update(methods)
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(mmap.mmap))


@contextlib.contextmanager
def followed() -> Iterator[None]:
    _install({name: _in_own_position(name) for name in _USUAL})
    try:
        yield
    finally:
        _install(_USUAL)


def watch(maps: Iterable[mmap.mmap]) -> None:
    _watched.update(map(id, maps))


def swap_positions(positions: Positions | None) -> Positions | None:
    """For this thread. It gives the earlier ones, which may be those of a loop that is waiting."""
    earlier: Positions | None = getattr(_thread, "positions", None)
    _thread.positions = positions
    return earlier


def has_read_on(mapped: mmap.mmap) -> bool:
    return (getattr(_thread, "positions", None) or {}).get(id(mapped), 0) is None


def shared_position(mapped: mmap.mmap) -> Any:
    """Only a method that was looked up before run() moves it."""
    with _lock:
        return _USUAL["tell"](mapped)
