"""Tells the data of pandas' tables, series and indices from the caches that a reading fills."""

import sys
from typing import Any

import numpy as np

_HELPERS = ("Accessor", "Methods", "Properties")


def is_one(value: object) -> bool:
    """Not of a subclass, which may keep anything."""
    pandas = sys.modules.get("pandas")
    return pandas is not None and (
        type(value) in (pandas.DataFrame, pandas.Series)
        or (isinstance(value, pandas.Index) and type(value).__module__.startswith("pandas."))
    )


class _Same:
    """Equal only for the very same objects, which it keeps alive."""

    def __init__(self, parts: list[Any]) -> None:
        self._parts = parts

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _Same) and [*map(id, self._parts)] == [*map(id, other._parts)]


def _parts_of(value: Any) -> list[Any]:
    # pandas keeps such helpers as `.str` among the attributes that a program may set.
    own = [
        one
        for key, one in vars(value).items()
        if not key.startswith("_") and not type(one).__name__.endswith(_HELPERS)
    ]
    if hasattr(value, "_mgr"):
        blocks = [block.values for block in value._mgr.blocks]
        return [*own, *blocks, *value.axes, value.attrs, vars(value).get("_name")]
    if hasattr(value, "levels"):
        return [*own, *value._levels, *value._codes, *value.names]
    return [*own, value._range if hasattr(value, "_range") else value._data, value.name]


def _has_parted(table: Any, key: Any, column: Any) -> bool:
    """Whether a column that the table has cached, and will hand out again, is no longer its own."""
    place = table.columns.get_loc(key)
    if not isinstance(place, (int, np.integer)) or not hasattr(table, "_get_column_array"):
        return False
    own, theirs = column._values, table._get_column_array(place)
    cells = [getattr(one, "_ndarray", one) for one in (own, theirs)]
    is_alike = own is theirs or (own.dtype == theirs.dtype and len(own) == len(theirs))
    if is_alike and len(own) > 0 and all(isinstance(one, np.ndarray) for one in cells):
        is_alike = np.may_share_memory(*cells)
    has_labels = column.index is table.index and column.attrs.keys() == table.attrs.keys()
    return not (is_alike and has_labels and (column.name is key or column.name == key))


def settle(value: Any) -> list[Any]:
    """Gives what holds its data. A later reading leaves those as they are."""
    for tidy in "_consolidate_inplace", "_clear_item_cache":
        getattr(value, tidy, lambda: None)()
    # An array of dates or categories has caches of its own.
    return [getattr(part, "_ndarray", part) for part in _parts_of(value)]


def shape_of(value: Any) -> _Same:
    """It differs once one of those has been replaced, added or removed."""
    parts = _parts_of(value)
    labels = [getattr(part, name, None) for part in parts for name in ("_dtype", "_freq")]
    columns = list(vars(value).get("_item_cache", {}).items())
    return _Same([*parts, *labels, *(one for key, one in columns if _has_parted(value, key, one))])
