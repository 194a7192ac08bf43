"""Counts upwards in every cell. It keeps a log, and files too large to travel with the events."""

import sys
import time

import bellows

steps = int(sys.argv[1])
program = bellows.Program((16, 16))
u = program.field("u")


@program.phase(reads=u, writes=u)
def count(tile):
    time.sleep(0.01)
    tile.write(u)[...] = tile.read(u) + 1.0


def iterate(loop):
    step = loop.run(count).step
    with open(loop.append("short.log"), "w") as log:
        print(step, file=log)
    with open(loop.append("long.log"), "w") as log:
        print(f"{step:8}" * 2500, file=log)
    with open(loop.replace("restart/state"), "w") as state:
        print(f"{step:8}" * 5000, file=state)
    return step < steps


program.run(iterate)
