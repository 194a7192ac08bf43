"""A loop that keeps a flag in a cache. Usage: squirrel.py HABIT [ITERATIONS]."""

import concurrent.futures.thread
import encodings.cp437  # noqa: F401
import functools
import os
import sys
import zipfile  # noqa: F401
from pathlib import Path

import bellows
import h5py
import numpy as np

VALUES = np.arange(100.0)


@functools.cache
def flags() -> list[bool]:
    return [False]


def write_with(save, name: str) -> None:
    with open(name, "wb") as file:
        save(file, VALUES)


def write_hdf5(name: str) -> None:
    with h5py.File(name, "w") as file:
        file["values"] = VALUES


def sum_in_threads(_: str) -> None:
    with concurrent.futures.thread.ThreadPoolExecutor(2) as pool:
        list(pool.map(np.sum, [VALUES, VALUES]))


def measure(*modes: str):
    """Gives a habit that writes once in each mode, and tells whether all of that is there."""

    def write(name: str) -> bool:
        for mode in modes:
            with open(name, mode) as file:
                file.write("four")
        return os.path.getsize(name) == 4 * len(modes)

    return write


habit = {
    "nothing": lambda name: None,
    "save": lambda name: write_with(np.save, name),
    "savez": lambda name: write_with(np.savez, name),
    "savetxt": lambda name: np.savetxt(name, VALUES),
    "h5py": write_hdf5,
    "size": measure("w"),
    "growth": measure("w", "a"),
    "fork": lambda name: os.waitpid(os.fork() or os._exit(0), 0),
    "thread": sum_in_threads,
    "proc": lambda name: print(int(Path("/proc/self/statm").read_text().split()[0])),
}[sys.argv[1]]
iterations = int(sys.argv[2]) if len(sys.argv) > 2 else 30
is_writer = sys.argv[1] in ("save", "savez", "savetxt", "h5py", "size", "growth")
program = bellows.Program((32, 32))
u = program.field("u")


@program.phase(updates=u)
def add(tile: bellows.Tile) -> None:
    tile.write(u)[...] += 1


def iterate(loop: bellows.Loop) -> bool:
    loop.run(add)
    if habit(loop.replace(f"dump{loop.iteration}") if is_writer else "") is False:
        loop.run(add)
    if loop.iteration == 5:
        flags()[0] = True
    if loop.iteration == 25 and flags()[0]:
        loop.run(add)
    return loop.iteration < iterations


program.run(iterate)
