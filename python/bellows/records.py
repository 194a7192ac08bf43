"""Tells the runtime what the items of a list are made of, for snapshots to name their parts."""

import ctypes
from typing import Any

import numpy as np

from bellows import native


def _members(kind: np.dtype[Any]) -> list[tuple[str, np.dtype[Any], int]]:
    if kind.kind == "c" and kind.isnative:  # With the names that h5py takes for a complex number.
        kind = np.dtype([(part, f"f{kind.itemsize // 2}") for part in "ri"])
    fields: Any = kind.fields or {}
    # HDF5 has no type of no size.
    names = [name for name in kind.names or () if fields[name][0].itemsize > 0]
    return [(name, fields[name][0], fields[name][1]) for name in names]


def _number(kind: np.dtype[Any]) -> str:
    is_known = kind.kind in "biu" or (kind.kind == "f" and kind.itemsize in (4, 8))
    name = f"{kind.kind.replace('b', 'u')}{8 * kind.itemsize}"
    return name if is_known and kind.isnative else "opaque"


def describe(record: int, kind: np.dtype[Any]) -> None:
    for name, member, offset in _members(kind):
        item, shape = member.base, (ctypes.c_size_t * member.ndim)(*member.shape)
        texts = name.encode(), _number(item).encode()
        describe(native.add_member(record, *texts, offset, item.itemsize, len(shape), shape), item)
