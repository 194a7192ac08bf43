"""Counts upwards in every cell, and logs each step. Its job of format 4 wrote the log by itself."""

import sys

import bellows

steps = int(sys.argv[1])
program = bellows.Program((16, 16))
u = program.field("u")


@program.start
def start(tile):
    y, x = tile.box.indices()
    tile.write(u)[...] = 16.0 * y + x


@program.phase(reads=u, writes=u)
def count(tile):
    tile.write(u)[...] = tile.read(u) + 1.0


def iterate(loop):
    step = loop.run(count).step
    with open(loop.append("diary.log"), "w") as log:
        print(step, file=log)
    return step < steps


program.run(iterate)
