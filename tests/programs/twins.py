"""The same kernels, compiled or not. Usage: twins.py numba|numpy [MISTAKE]"""

import sys

import bellows
import numba
import numpy as np

kernel = numba.njit(cache=True) if sys.argv[1] == "numba" else lambda function: function
mistake = "".join(sys.argv[2:])
halo = bellows.Halo(below=(1, 0, 2), above=(0, 1, 0))
program = bellows.Program((12, 16, 24), globals={"gain": 0.5, "shift": [1, 2]})
u = program.field("u", width=2, margin=2, outside=3)
marks = program.field("marks", np.int32)
sources = program.tile_list("sources", np.dtype([("at", "i8"), ("rate", "f8")]))
peak, count, corner = program.max(), program.sum(dtype=int), program.sum(size=2)


@program.start
def place(tile):
    tile.replace(sources, [(1, 0.25), (2, tile.box.lower[1])])


@program.start
@kernel
def start(tile):
    cells, (z, y, x) = tile.write(u), tile.box.lower
    for at in np.ndindex(cells.shape):
        cells[at] = (z + at[0]) * 7 + (y + at[1]) * 3 + x + at[2] - at[3]


@program.phase(reads={u: halo, sources: 0}, writes=u, updates=marks, reduces=[peak, count, corner])
@kernel
def move(tile):
    old, new = tile.read(u), tile.write(u)
    new[:] = tile.globals.gain * (old[:-1, :-1, 2:] - old[1:, 1:, 2:]) + old[1:, :-1, :-2] / 4
    tile.write_whole(u)[2, 2, 2, 0] += tile.read_whole(u)[2, 3, 4, 1]
    for source in tile.read(sources):
        new[0, source["at"], 0, 1] += source["rate"]
    tile.write(marks)[0, 0, 0] += tile.step * tile.globals.shift[1] + tile.box.upper[2]
    tile.reduce(peak, new.max())
    tile.reduce(count, new.size)
    tile.reduce(corner, new[0, 0, 0])
    if tile.step == 5 and mistake == "raise":
        raise ValueError("too hot")


@program.phase(reads=u)
@kernel
def trespass(tile):
    tile.write(marks)[0, 0, 0] = 1


def iterate(loop):
    loop.run(trespass if mistake == "trespass" else move)
    loop.globals.gain = 1 / (loop.result(peak) + loop.result(count) + loop.result(corner)[1])
    return loop.step < 20


program.run(iterate)
