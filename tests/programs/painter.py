"""Draws pictures in its loop and its kernels. Usage: painter.py figure|pyplot"""

import sys

import bellows
import matplotlib.backends.backend_agg
import matplotlib.figure
import matplotlib.pyplot as plt

program = bellows.Program((16, 16))
u = program.field("u")


@program.phase(updates=u)
def grow(tile):
    figure = plt.figure() if sys.argv[1] == "pyplot" else matplotlib.figure.Figure((1, 1))
    figure.figimage([[tile.step, *tile.box.lower]])
    figure.savefig(tile.replace("{}-{}.png".format(*tile.box.lower)))


def iterate(loop):
    plt.plot([0, loop.run(grow).step])
    plt.savefig(loop.replace("latest.png"))
    plt.close()
    return loop.step < 3


program.run(iterate)
