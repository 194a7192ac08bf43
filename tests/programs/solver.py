"""solver.c, in Python."""

import sys

import bellows

steps, length = map(int, sys.argv[1:3])
tells = len(sys.argv) > 3

program = bellows.Program([1024], globals={"source": 0.0})
u = program.field("u")
total = program.sum()


@program.phase(reads={u: 1}, overwrites=u, reduces=total)
def relax(tile):
    old, new = tile.read(u), tile.write(u)
    new[...] = (old[:-2] + old[2:]) / 2 + tile.globals.source
    tile.reduce(total, new[0])


def iterate(loop):
    if tells:
        print("body begins", file=sys.stderr, flush=True)
    for _ in range(length):
        loop.run(relax)
        loop.globals.source = 1 / (1 + loop.result(total))
    if tells:
        print("body ends", file=sys.stderr, flush=True)
    return loop.step < steps


program.run(iterate)
