"""As annalist.cpp."""

import os
import sys
import time
from pathlib import Path

import bellows
import numpy as np

iterations = int(sys.argv[1])
leaves_open = len(sys.argv) > 2
program = bellows.Program((32, 32))
u = program.field("u")


def place_of(tile):
    y, x = tile.box.lower
    return f"{tile.step}-{x}-{y}"


@program.start
def note_place(tile):
    Path(tile.append("tiles.log")).write_text(place_of(tile) + "\n")


@program.phase(updates=u)
def grow(tile):
    time.sleep(0.001)
    tile.write(u)[0, 0] += 1
    if tile.step % 5 == 0:
        Path(tile.append("tiles.log")).write_text(place_of(tile) + "\n")
    if tile.step % 40 == 0:
        (tile.step + np.arange(5000.0)).tofile(tile.replace(Path("dump", place_of(tile) + ".bin")))


def iterate(loop):
    if loop.iteration == 0:
        Path(loop.append("log.csv")).write_text("step\n")
    with open(loop.append("log.csv"), "w") as log:
        for _ in range(3):
            print(loop.run(grow).step, file=log)
        if leaves_open:
            os.dup(log.fileno())
    Path(loop.replace("latest.txt")).write_text(f"{loop.step}\n")
    if loop.iteration % 10 == 0:
        (loop.step + np.arange(10000.0)).tofile(loop.replace("restart.bin"))
    return loop.iteration + 1 < iterations


program.run(iterate)
