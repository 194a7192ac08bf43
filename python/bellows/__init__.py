"""Grid programs in Python that grow and shrink while they compute. See docs/python.md."""

from bellows.handles import Box, Edge, Field, Halo, Phase, Reduction, TileList
from bellows.loop import Loop
from bellows.program import Program
from bellows.tile import Tile
from bellows.values import Globals

__all__ = [
    "Box",
    "Edge",
    "Field",
    "Globals",
    "Halo",
    "Loop",
    "Phase",
    "Program",
    "Reduction",
    "Tile",
    "TileList",
]
