"""What a program declares. Every tuple is in NumPy's order of axes, so x comes last."""

import enum
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from bellows import native


class Box(NamedTuple):
    """From `lower` up to but not including `upper`, by global index."""

    lower: tuple[int, ...]
    upper: tuple[int, ...]

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(upper - lower for lower, upper in zip(self.lower, self.upper))

    @property
    def slices(self) -> tuple[slice, ...]:
        """Picks these cells from an array of the whole grid."""
        return tuple(map(slice, self.lower, self.upper))

    def indices(self) -> tuple[NDArray[np.int64], ...]:
        """The global indices along each axis, shaped to broadcast against each other."""
        return np.ix_(*map(np.arange, self.lower, self.upper))

    def contains(self, *cell: int) -> bool:
        return all(a <= at < b for a, at, b in zip(self.lower, cell, self.upper, strict=True))

    def shifted(self, *by: int) -> "Box":
        lower, upper = (tuple(a + b for a, b in zip(end, by, strict=True)) for end in self)
        return Box(lower, upper)


def box_of(box: native.Box, dimensions: int) -> Box:
    last = dimensions - 1
    return Box(tuple(box.lower[last::-1]), tuple(box.upper[last::-1]))


@dataclass(frozen=True)
class Halo:
    """So many cells on every side, unless `below` or `above` gives a depth for each axis."""

    depth: int = 0
    corners: bool = False
    below: Sequence[int] | None = None
    above: Sequence[int] | None = None


class Edge(enum.IntFlag):
    LOW_X = 1
    HIGH_X = 2
    LOW_Y = 4
    HIGH_Y = 8
    LOW_Z = 16
    HIGH_Z = 32
    X = 3
    Y = 12
    Z = 48
    ALL = 63


@dataclass(frozen=True, eq=False)
class Field:
    id: int
    name: str
    dtype: np.dtype[Any]
    width: int | None
    has_margin: bool


@dataclass(frozen=True, eq=False)
class TileList:
    id: int
    name: str
    dtype: np.dtype[Any]


@dataclass(frozen=True, eq=False)
class Reduction:
    id: int
    is_integer: bool
    size: int | None


@dataclass(frozen=True, eq=False)
class Phase:
    id: int
    name: str
