"""Has other processes read its input. Usage: pooler.py [WHERE_IT_TERMINATES_A_CHILD]"""

import multiprocessing
import os
import signal
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor

import bellows
import numpy as np


def prepare(name):
    with tempfile.TemporaryDirectory() as scratch:
        np.save(f"{scratch}/sum", np.load(name) + np.arange(16))
        return np.load(f"{scratch}/sum.npy") * (2 if os.path.exists("doubled") else 1)


def terminate():
    if (id := os.fork()) == 0:
        time.sleep(20)
        os._exit(0)
    os.kill(id, signal.SIGTERM)
    assert os.waitpid(id, 0)[1] == signal.SIGTERM


def main(child=""):
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        source = pool.submit(prepare, "source.npy").result()
    if child == "main":
        terminate()

    program = bellows.Program((16,))
    u = program.field("u")

    @program.phase(writes=u)
    def fill(tile):
        tile.write(u)[...] = source[tile.box.slices]

    def iterate(loop):
        if child == "loop":
            terminate()
        return loop.run(fill).step < 2

    program.run(iterate)


if __name__ == "__main__":
    main(*sys.argv[1:])
