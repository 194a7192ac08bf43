"""Finds the addresses that a script holds, so that what its own libraries have allocated there is
frozen too. The runtime heeds only those that lie in such a block."""

import ctypes
import functools
import sys
from collections.abc import Callable
from typing import Any

from bellows import native

ADDRESSES = range(1 << 44, 1 << 47)
"""An integer may be one, as ctypes gives for `c_void_p`."""

_POINTERS = (ctypes.c_void_p, ctypes.c_char_p, ctypes.Structure, getattr(ctypes, "_Pointer"))


class Pointers:
    """It must last as long as the freeze. `is_own` tells the program's classes from packages'."""

    def __init__(self, is_own: Callable[[type], bool]) -> None:
        self._kept: list[ctypes.c_void_p] = []
        self._is_wrapper = functools.cache(functools.partial(_is_wrapper, is_own))

    def note(self, name: str, value: Any) -> None:
        kind = type(value)
        if kind is int:
            self._kept.append(value := ctypes.c_void_p(value))
        if isinstance(value, _POINTERS):
            place, size = ctypes.addressof(value), ctypes.sizeof(value)
        elif self._is_wrapper(kind):
            place, size = id(value), kind.__basicsize__
        else:
            return
        native.note_handle(name.encode(errors="replace"), place, size)


def _is_wrapper(is_own: Callable[[type], bool], kind: type) -> bool:
    """As cffi makes them, or the program's own extension with pybind11 or Cython."""
    for base in kind.__mro__:
        path = getattr(sys.modules.get(str(base.__module__)), "__dict__", {}).get("__file__")
        if base.__module__ == "_cffi_backend" or (str(path).endswith(".so") and is_own(base)):
            return True
    return False
