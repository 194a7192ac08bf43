"""Objects that are hard to watch, or easy to refuse wrongly. Usage: stray.py WAY [LIBRARY]"""

import ctypes
import io
import mmap
import sys
import threading
import time

import bellows
import numpy as np

way = sys.argv[1]
snow = np.zeros(4000)
settings, lock = {"order": 2}, threading.Lock()
results = 0
with open(__file__, "rb") as file:
    mapped = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)

if way == "archive":
    packed = io.BytesIO()
    np.savez(packed, snow=snow)
    archive = np.load(io.BytesIO(packed.getvalue()))
if way == "own-hdf5":
    assert not hasattr(ctypes.CDLL(None), "H5open"), "every library would call the runtime's HDF5"
if way in ("c", "fortran", "handle", "address", "reads-c"):
    library = ctypes.CDLL(sys.argv[2])
    library.set_up()
if way in ("handle", "address", "reads-c"):
    library.use_and_free()
    library.make_model.restype = (
        ctypes.POINTER(ctypes.c_int) if way == "handle" else ctypes.c_void_p
    )
    library.store_in.argtypes = library.read_from.argtypes = [ctypes.c_void_p]
    library.read_from.restype = ctypes.c_double
    models = [library.make_model()]
if way == "reads-c":  # The C library's own handle leads past all stand-ins.
    ctypes.CDLL("libc.so.6").free(ctypes.c_void_p(library.make_model()))
if way == "spline":
    from scipy.interpolate import CubicSpline

    knots = np.linspace(0, 100, 9)
    spline = CubicSpline(knots, np.sin(knots))


def load_plugin():
    names = {}
    exec("calls = 0\ndef count():\n    global calls\n    calls += 1", names)
    return names["count"]


plugin = load_plugin()
program = bellows.Program((32, 32))
u = program.field("u")


@program.phase(updates=u)
def add(tile):
    if way == "spline":
        tile.write(u)[...] += spline(tile.step)
    if way == "guarded":
        with lock:
            usual, settings["order"] = settings["order"], 1
            time.sleep(0.002)
            settings["order"] = usual
        time.sleep(0.001)
    if way == "plugin" and tile.step == 20:
        plugin()
    if way == "pointer" and tile.step == 20:
        ctypes.memset(snow.ctypes.data + 16000, 1, 8)
    if way in ("c", "fortran") and tile.step == 20:
        library.store()
    if way in ("handle", "address") and tile.step == 20:
        library.store_in(models[0])
    if way == "reads-c":
        tile.write(u)[...] += library.read_from(models[0]) + np.full(100, tile.step).sum()
    if way == "seeks":
        mapped.seek(tile.box.lower[0] + tile.step)
        time.sleep(0.001)
        tile.write(u)[...] += mapped.read_byte()
    if way == "writes" and tile.step == 20:
        open("results", "w").close()


def iterate(loop):
    if way == "seeks" or (way == "reads-on" and loop.iteration == 0):
        mapped.seek(loop.iteration)
    if way in ("seeks", "reads-on"):
        mapped.read(1)
    if way == "own-hdf5" and loop.iteration == 3:
        loop.snapshot(u)
    return loop.run(add).step < 30


program.run(iterate)
