"""Heat spreads from a hot square through a plate whose edges are kept cold.

Usage: heat.py [SIZE [STEPS]]. It gives the digest of heat.cpp.
"""

import sys

import bellows
import numpy as np

size = int(sys.argv[1]) if len(sys.argv) > 1 else 512
steps = int(sys.argv[2]) if len(sys.argv) > 2 else 1000

program = bellows.Program((size, size))
u = program.field("u", outside=0.0)


@program.start
def start(tile: bellows.Tile) -> None:
    y, x = ((size // 4 <= at) & (at < size // 2) for at in tile.box.indices())
    tile.write(u)[...] = np.where(y & x, 100.0, 0.0)


@program.phase(reads={u: 1}, writes=u)
def diffuse(tile: bellows.Tile) -> None:
    old = tile.read(u)
    around = old[1:-1, :-2] + old[1:-1, 2:] + old[:-2, 1:-1] + old[2:, 1:-1]
    tile.write(u)[...] = old[1:-1, 1:-1] + 0.2 * (around - 4.0 * old[1:-1, 1:-1])


program.expect_steps(steps)
program.run(lambda loop: loop.run(diffuse).step < steps)
