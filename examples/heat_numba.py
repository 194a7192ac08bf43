"""heat.py with a compiled kernel. Usage: heat_numba.py [SIZE [STEPS]]"""

import sys

import bellows
import numba
import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]

size = int(sys.argv[1]) if len(sys.argv) > 1 else 512
steps = int(sys.argv[2]) if len(sys.argv) > 2 else 1000

program = bellows.Program((size, size))
u = program.field("u", outside=0.0, margin=1)


@program.start
def start(tile: bellows.Tile) -> None:
    y, x = ((size // 4 <= at) & (at < size // 2) for at in tile.box.indices())
    tile.write(u)[...] = np.where(y & x, 100.0, 0.0)


# Numba vectorises a loop only if it can see that no index is negative. So this one gets whole rows.
@numba.njit(cache=True)  # type: ignore[misc]
def spread_row(
    new: Array, old: Array, west: Array, east: Array, south: Array, north: Array
) -> None:
    for i in range(len(new)):
        new[i] = old[i] + 0.2 * (west[i] + east[i] + south[i] + north[i] - 4.0 * old[i])


@numba.njit(cache=True)  # type: ignore[misc]
def spread(old: Array, new: Array) -> None:
    for j in range(1, len(old) - 1):
        row = old[j]
        spread_row(new[j, 1:-1], row[1:-1], row[:-2], row[2:], old[j - 1, 1:-1], old[j + 1, 1:-1])


@program.phase(reads={u: 1}, writes=u)
@numba.njit  # type: ignore[misc]
def diffuse(tile: bellows.Tile) -> None:
    spread(tile.read_whole(u), tile.write_whole(u))


program.expect_steps(steps)
program.run(lambda loop: loop.run(diffuse).step < steps)
