"""The loop reads lines of a file that is open. Usage: lector.py FILE MODE each|never"""

import sys

import bellows

path, mode, seeks = sys.argv[1:]
series = open(path, mode)
width = len(next(series))

program = bellows.Program((16, 16), globals={"gain": 0.0})
u = program.field("u")


@program.phase(updates=u)
def add(tile):
    tile.write(u)[...] += tile.globals.gain


def iterate(loop):
    loop.run(add)
    if seeks == "each":
        series.seek(loop.step * width)
    loop.globals.gain = float(series.readline())
    return loop.step < 20


program.run(iterate)
