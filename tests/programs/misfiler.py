"""Uses the door with libraries, and in wrong ways. Usage: misfiler.py HABIT [ARGUMENT]"""

import ctypes
import gzip
import mmap
import os
import sys
import time
from pathlib import Path

import bellows
import h5py
import numpy as np

habit, argument = (*sys.argv[1:], "")[:2]
program = bellows.Program((32, 32))
u = program.field("u")


@program.phase(updates=u, any_box=habit == "any-box")
def grow(tile):
    tile.write(u)[...] += 1
    if habit == "any-box":
        tile.append("log")
    if habit == "libraries":
        time.sleep(0.002)
        with h5py.File(tile.replace("tiles/{}-{}.h5".format(*tile.box.lower)), "w") as dump:
            dump.create_dataset("u", data=tile.write(u), track_times=True)
            dump.attrs["written"] = time.time()
    if habit == "kernel-opens":
        Path(path := tile.append("log")).write_text("x")
        ctypes.CDLL(None).fopen(path.encode(), b"a")


def use_libraries(loop):
    with gzip.open(loop.append("steps.gz"), "wt") as log:
        print(loop.step, file=log)
    Path(loop.append("timings")).write_text(f"{loop.step} {time.time()}\n")
    np.save(loop.replace("step.npy"), loop.step)
    loop.append("never written")


def write_large(loop):
    with open(loop.replace("large") if habit == "large" else loop.append("large"), "wb") as file:
        for nth in range(int(argument)):
            file.write(bytes([nth % 256]) * 2**20)


def iterate(loop):
    if habit == "name":
        loop.replace(argument)
    if habit == "suffix":
        np.save(loop.replace("step"), 1)
    if habit == "folder":
        Path(loop.replace("store.zarr")).mkdir()
    if habit == "twice":
        Path(path := loop.append("log")).write_text("x")
        loop.run(grow)
        Path(path).write_text("y")
    if habit == "both":
        Path((loop.append if loop.iteration < 3 else loop.replace)("log")).write_text("x")
    if habit == "replacing" and loop.step == 4:
        Path(loop.replace("log")).write_text("4")
    if habit == "mapped":
        with open(loop.replace("map"), "w+b") as file:
            file.truncate(10)
            ctypes.CDLL(None).mmap(None, 10, mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), 0)
    if habit in ("large", "large-log") and loop.iteration == 1:
        write_large(loop)
    loop.run(grow)
    if habit == "libraries":
        use_libraries(loop)
    if habit == "farewell" and loop.step == 5:
        Path(loop.append("farewell")).write_text("goodbye")
    return loop.step < (int(argument) if habit in ("libraries", "both") else 5)


program.run(iterate)
if habit == "farewell":
    print("after run:", Path(os.environ.get("BELLOWS_FILES", "files"), "farewell").read_text())
