"""What a kernel is given."""

import ctypes
import operator
from collections.abc import Sequence
from typing import Any, overload

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from bellows import native
from bellows.handles import Box, Field, Reduction, TileList, box_of
from bellows.values import Globals, array_at, is_masked, unmasked

Halos = dict[Field, tuple[list[int], list[int]]]
_MASKED = object()
_ABSENT = object()


def _mark_masked(value: Any) -> Any:
    if not is_masked(value):
        return value
    is_number = isinstance(value, np.ndarray) and value.ndim == 0
    return _MASKED if is_number else list(map(_mark_masked, value))


class Tile:
    """It and its arrays are valid until the kernel returns. No array is a copy."""

    __slots__ = ("_address", "_tile", "_dimensions", "_globals_type", "_halos")

    def __init__(
        self, address: int, dimensions: int, globals_type: np.dtype[Any], halos: Halos | None
    ) -> None:
        """An edge function has no `halos` of its own, since it serves any phase."""
        self._address = address
        self._tile = native.Tile.from_address(address)
        self._dimensions = dimensions
        self._globals_type = globals_type
        self._halos = halos

    @property
    def box(self) -> Box:
        """The cells that this call computes."""
        return box_of(self._tile.box, self._dimensions)

    @property
    def whole(self) -> Box:
        """The tile, of which `box` is a part if the phase has `any_box`."""
        return box_of(self._tile.whole, self._dimensions)

    @property
    def member(self) -> int:
        """Which copy of the grid the tile belongs to, from 0."""
        return int(self._tile.member)

    @property
    def step(self) -> int:
        return int(self._tile.step)

    @property
    def globals(self) -> Globals:
        return Globals(array_at(self._tile.globals, (), self._globals_type, False))

    def read(self, field: Field | TileList, box: Box | None = None) -> NDArray[Any]:
        """By default the call's cells, with the halo that the phase declared. It is read-only."""
        if isinstance(field, Field):
            return self._array(field, box, False)
        count = ctypes.c_int64()
        address = native.read_list(self._address, field.id, ctypes.byref(count))
        native.check()
        return array_at(address, (count.value,), field.dtype, False)

    def write(self, field: Field, box: Box | None = None) -> NDArray[Any]:
        """By default the call's cells, with no halo."""
        return self._array(field, box, True)

    def read_whole(self, field: Field) -> NDArray[Any]:
        """The tile with the field's margin. It has no gaps, so a compiler can vectorise."""
        return self._whole_array(field, False)

    def write_whole(self, field: Field) -> NDArray[Any]:
        """Likewise. Nothing that is written in the margin is kept."""
        return self._whole_array(field, True)

    @overload
    def replace(self, items: TileList, values: ArrayLike) -> None:
        ...

    @overload
    def replace(self, items: native.FileName, /) -> str:
        ...

    def replace(self, items: TileList | native.FileName, values: Any = _ABSENT) -> str | None:
        """Gives a list these items. What read() gave for it is no longer valid.

        With only a file's name it is as Loop's, for a file that is closed before the kernel ends.
        """
        if not isinstance(items, TileList):
            return self._draft(native.tile_replace_file, items, values)
        copy = np.array(unmasked(values, items.name), items.dtype, ndmin=1)
        address = native.write_list(self._address, items.id, len(copy))
        native.check()
        array_at(address, (len(copy),), items.dtype, True)[...] = copy
        return None

    @overload
    def append(self, items: TileList, value: ArrayLike, order: int = 0) -> None:
        ...

    @overload
    def append(self, items: native.FileName, /) -> str:
        ...

    def append(
        self, items: TileList | native.FileName, value: Any = _ABSENT, order: int = 0
    ) -> str | None:
        """Adds an item to a list. With only a file's name it is as Loop's."""
        if not isinstance(items, TileList):
            return self._draft(native.tile_append_file, items, value)
        item = np.array(unmasked(value, items.name), items.dtype).reshape(())
        native.append(self._address, items.id, item.tobytes(), order)
        native.check()
        return None

    def reduce(self, reduction: Reduction, value: ArrayLike) -> None:
        """Combines a number, or for a reduction with a size as many, into the tile's partial.
        A masked one adds nothing."""
        values = np.asarray(_mark_masked(value))
        shape = () if reduction.size is None else (reduction.size,)
        if values.shape != shape:
            raise ValueError(f"a reduction of shape {shape} is given one of shape {values.shape}")
        combine = native.reduce_integer if reduction.is_integer else native.reduce
        for element, number in enumerate(values.ravel().tolist()):
            if number is not _MASKED:
                combine(self._address, reduction.id, element, number)
        native.check()

    def scratch(self, shape: int | Sequence[int], dtype: DTypeLike = np.float64) -> NDArray[Any]:
        """Zeros, for this call alone."""
        return np.zeros(shape, dtype)

    def emit(self, line: str) -> None:
        native.tile_emit(self._address, line.encode())
        native.check()

    def _draft(self, ask: Any, name: native.FileName, contents: Any) -> str:
        if contents is not _ABSENT:
            raise TypeError(
                f"{name!r} is no list; for a file, give only its name, and open the path"
            )
        return native.draft(ask, self._address, name)

    def _view(self, field: Field, is_writable: bool) -> native.View:
        fetch = native.write if is_writable else native.read
        view: native.View = fetch(self._address, field.id, native.TYPES[field.dtype])
        if not view.data:
            native.check()
        return view

    def _halo(self, field: Field) -> tuple[list[int], list[int]] | None:
        if self._halos is not None:
            return self._halos.get(field)
        halo = native.halo_at_edge(self._address, field.id)
        axes = slice(self._dimensions - 1, None, -1)
        return halo.below[axes], halo.above[axes]

    def _whole_array(self, field: Field, is_writable: bool) -> NDArray[Any]:
        if not field.has_margin:
            raise ValueError(f"the field '{field.name}' declares no margin")
        view = self._view(field, is_writable)
        shape = box_of(view.bounds, self._dimensions).shape
        width = () if field.width is None else (field.width,)
        return array_at(view.array, shape + width, field.dtype, is_writable)

    def _array(self, field: Field, box: Box | None, is_writable: bool) -> NDArray[Any]:
        view = self._view(field, is_writable)
        last = self._dimensions - 1
        first = view.box.lower[last::-1]
        if box is None:
            lower, upper = first, view.box.upper[last::-1]
            if not is_writable and (halo := self._halo(field)):
                below, above = halo
                lower = list(map(operator.sub, lower, below))
                upper = list(map(operator.add, upper, above))
        else:
            lower, upper = box
            bounds = box_of(view.bounds, self._dimensions)
            ends = zip(bounds.lower, lower, upper, bounds.upper, strict=True)
            if not all(least <= low <= high <= most for least, low, high, most in ends):
                raise IndexError(f"{box} is not within the array of '{field.name}', {bounds}")
        size = field.dtype.itemsize
        strides = [size * stride for stride in view.stride[last::-1]]
        address = view.data + sum(map(operator.mul, map(operator.sub, lower, first), strides))
        shape = list(map(operator.sub, upper, lower))
        if field.width is not None:
            shape.append(field.width)
            strides.append(size)
        return array_at(address, tuple(shape), field.dtype, is_writable, tuple(strides))
