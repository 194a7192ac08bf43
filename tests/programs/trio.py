"""trio.c, in Python. Usage: trio.py [compiled]"""

import sys

import bellows

program = bellows.Program([32])
program.members(3)
program.coordinates([0.5], [-2], "km")
u = program.field("u", units="K")
program.field("v", width=2, components=["in", "out"])
total = program.per_member(program.sum())


def begin(tile):
    out = tile.write(u)
    for n in range(len(out)):
        out[n] = (tile.member + 1) * (tile.box.lower[0] + n)


if sys.argv[1:]:
    import numba

    begin = numba.njit(begin)
program.start(begin)


@program.phase(reads=u, reduces=total)
def measure(tile):
    tile.reduce(total, tile.read(u).sum())


add = program.sum_over_members(u)


def iterate(loop):
    loop.record("second", loop.run(measure).result(total, member=1))
    loop.record("cell", loop.read(u, 5, member=1))
    loop.snapshot(u, member=1)
    loop.record("all", loop.result(total))
    loop.run(add)
    return False


program.run(iterate)
