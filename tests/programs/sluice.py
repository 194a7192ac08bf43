"""sluice.c, in Python, for 20 supersteps."""

import bellows
import numpy as np

program = bellows.Program((49152,), periodic=(True,))
level, flux = program.field("level"), program.field("flux")


@program.start
def begin(tile):
    tile.write(level)[:] = np.arange(tile.box.lower[0], tile.box.upper[0]) % 701


@program.phase(reads=level, updates=flux)
def flow(tile):
    tile.write(flux)[:] += tile.read(level) / 4


@program.phase(reads={flux: 1}, updates=level, discards=flux)
def settle(tile):
    fluxes = tile.read(flux)
    tile.write(level)[:] += fluxes[:-2] - fluxes[1:-1]


def iterate(loop):
    loop.run(flow)
    loop.run(settle)
    return loop.step < 20


program.run(iterate)
