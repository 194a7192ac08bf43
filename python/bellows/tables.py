"""Tells the data of pandas' tables, series and indices from the caches that a reading fills."""

import sys
from typing import Any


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
        if not key.startswith("_") and not type(one).__name__.endswith(("Accessor", "Methods"))
    ]
    if hasattr(value, "_mgr"):
        blocks = [block.values for block in value._mgr.blocks]
        return [*own, *blocks, *value.axes, value.attrs, vars(value).get("_name")]
    if hasattr(value, "levels"):
        return [*own, *value._levels, *value._codes, *value.names]
    return [*own, value._range if hasattr(value, "_range") else value._data, value.name]


def settle(value: Any) -> list[Any]:
    """Gives what holds its data. A later reading leaves those as they are."""
    for tidy in "_consolidate_inplace", "_clear_item_cache":
        getattr(value, tidy, lambda: None)()
    # An array of dates or categories has caches of its own.
    return [getattr(part, "_ndarray", part) for part in _parts_of(value)]


def shape_of(value: Any) -> _Same:
    """It differs once one of those has been replaced, added or removed."""
    return _Same(_parts_of(value))
