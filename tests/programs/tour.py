"""Uses all of the Python module, and imports a module of its own. Usage: tour.py ITERATIONS"""

import functools
import sys

import bellows
import numpy as np
import tour_physics

iterations = int(sys.argv[1])
shape = (12, 16, 24)
weights = np.linspace(0.5, 1.0, shape[2])

program = bellows.Program(
    shape, periodic=(True, False, False), globals={"time": 0.0, "dt": 0.1, "seen": [0, 0]}
)
u = program.field("u", outside=0.5, margin=1)
flux = program.field("flux", np.float32, width=2, staggered=(False, False, True))
visits = program.field("visits", np.int32)
past = program.frames("past", 3)
probes = program.tile_list("probes", np.dtype([("z", "i8"), ("value", "f8")]))
samples = program.tile_list("samples")
peak = program.max("peak")
by_layer = program.sum("by layer", size=shape[0])
cells = program.sum("cells", int)
program.mirror(u, bellows.Edge.LOW_Y, -1)
program.extend(u, bellows.Edge.HIGH_Y)
program.tiles(multiple_of=(2, 2, 2))


@functools.cache
def gain(step):
    return 1 + np.sin(step) / 100


for step in range(7):  # After run(), the cache may not change.
    gain(step)


@program.edge(u, bellows.Edge.HIGH_X)
def cool(tile, ghosts, edge):
    assert edge == bellows.Edge.HIGH_X
    tile.write(u, ghosts)[...] = tile.read(u, ghosts.shifted(0, 0, -1)) / 2


@program.start
def start(tile):
    z, y, x = tile.box.indices()
    tile.write(u)[...] = np.cos(z + 2 * y) * weights[x]
    tile.replace(probes, [(tile.box.lower[0], 0.0)])


@program.phase(reads={u: 1}, overwrites=u, updates=visits, loads=past, reduces=peak)
def diffuse(tile):
    new = tile.write(u)
    tour_physics.relax(tile.read(u), new, tile.globals.dt)
    new *= gain(tile.step % 7)
    new += tile.read(past) / 100
    tile.write(visits)[...] += 1
    tile.reduce(peak, np.abs(new).max())


@program.phase(
    reads={u: bellows.Halo(below=(0, 0, 1), above=(0, 0, 0))},
    updates=[probes, flux],
    stores=past,
    reduces=[by_layer, cells],
)
def measure(tile):
    own = tile.read(u, tile.box)
    inside = tile.read_whole(u)[1:-1, 1:-1, 1:-1]
    assert inside.__array_interface__ == own.__array_interface__
    assert tile.read(u).shape == (*own.shape[:2], own.shape[2] + 1)
    assert tile.write(flux).shape == (*own.shape[:2], own.shape[2] + 1, 2)
    tile.write(flux)[..., 1] = tile.globals.time
    tile.write(past)[...] = own
    layers = np.zeros(shape[0])
    layers[tile.box.slices[0]] = own.sum(axis=(1, 2))
    tile.reduce(by_layer, layers)
    tile.reduce(cells, own.size)
    tile.replace(probes, [(tile.read(probes)["z"][0], own[0, 0, 0])])


@program.phase(reads=u, appends=samples, any_box=True)
def sample(tile):
    if tile.box.contains(3, 4, 5) and tile.step < 100:
        tile.append(samples, tile.read(u, bellows.Box((3, 4, 5), (4, 5, 6))).item())


def iterate(loop):
    now = loop.globals
    now.dt = min(0.1, 0.05 / loop.run(diffuse, loop.iteration % 3).result(peak))
    now.time += now.dt
    now.seen[loop.iteration % 2] += 1
    with np.errstate(all="raise"):  # NumPy then looks for the thread's state, as a callback does.
        try:
            np.float64(1) / 0
        except FloatingPointError:
            loop.run(measure, loop.iteration % 3).run(sample)
    assert loop.result(cells) == np.prod(shape)
    if loop.iteration == 3:
        loop.snapshot(u, visits, time=now.time)
        loop.emit(f"{loop.result(by_layer).sum()!r} {loop.read(u, 3, 4, 5)!r}")
    return loop.iteration + 1 < iterations


program.run(iterate)
