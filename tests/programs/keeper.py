"""As keeper.cpp, with Python's objects. Usage: keeper.py WAY"""

import argparse
import collections
import copy
import ctypes
import dataclasses
import enum
import fractions
import functools
import itertools
import logging
import mmap
import operator
import os
import pathlib
import queue
import random
import sys
import threading
import warnings

import bellows
import numpy as np

if "figure" in sys.argv[1]:
    import matplotlib.pyplot as plt

    plt.switch_backend("agg")

RARE_STEP = 17

program = bellows.Program((32, 32), globals={"count": 0})
u = program.field("u")

time = 0.0
history = []
recent = collections.deque([1.0], maxlen=1)
nested = {"inner": [{"calls": 0}]}
table = np.arange(10.0)
options = argparse.Namespace(rate=1.0)
generator = np.random.default_rng(1)
counter = itertools.count()
series = iter([1.0, 2.0])
own = threading.local()
lock = threading.Lock()
todo = [1.0, 2.0]
done = []
stages = {"early": True}
__private = []
note = [].append
shelves = np.array([[], [1]], object)
land = np.ma.array([1.0, 2.0], mask=[False, True])
sea = np.ma.array([1.0, 2.0])
window = memoryview(np.zeros(2))
flat = np.zeros(2).flat
numbered = enumerate([1.0, 2.0])
mail = queue.Queue()
parser = argparse.ArgumentParser()
ratio = fractions.Fraction(1, 3)
home = pathlib.Path("home")
logger = logging.getLogger("keeper")
clock = ctypes.c_double()
page = mmap.mmap(-1, 8)
scatter = np.add.at if "bound" in sys.argv[1] else None
Side = enum.Flag("Side", "LEFT RIGHT TOP")


@dataclasses.dataclass
class Model:
    rate: float = 1.0
    made = 0

    @functools.cached_property
    def table(self):
        return [self.rate]


model = Model()


@functools.cache
def weights():
    return np.sqrt(np.arange(100.0))


if "ported" in sys.argv[1]:
    weights()
    model.table


def set_time(*_):
    global time
    time = 1.0


def make_latch():
    is_on = False

    def latch(*_):
        nonlocal is_on
        is_on = True

    return latch


def remember(_, seen=[]):
    seen.append(1)


def use_lock(_):
    with lock:
        return model.rate + table[3]


def helper(tile):
    return 1 / (tile.step - RARE_STEP)


# Each is called in one superstep: by the last tile's kernel, or if the way ends in "-loop" by that.
WAYS = {
    "cached-table": lambda _: weights()[5],
    "ported-table": lambda _: weights()[5] + model.table[0],
    "cached-property": lambda _: model.table[0],
    "library-object": lambda _: parser.set_defaults(rate=2.0),
    "library-slots": lambda _: object.__setattr__(ratio, "_numerator", 2),
    "scratch": lambda call: call.scratch((2, 3), np.int32).sum() if not is_in_loop else 0,
    "path": lambda _: len(str(home / "deck") + str(home)),
    "lock": use_lock,
    "logging": lambda _: logger.warning("late"),
    "warning": lambda _: warnings.warn("late"),
    "own-generator": lambda call: np.random.default_rng(call.step).random(),
    "copy": lambda _: copy.deepcopy(copy.copy(model)).rate,
    "flags": lambda _: (~(Side.LEFT | Side.TOP)).value,
    "own-histogram": lambda _: np.add.at(table.cumsum(out=np.empty(10)), [1, 1], 1),
    "move": lambda _: done.append(todo.pop(0)),
    "move-last": lambda _: done.append(todo.pop()),
    "key": lambda _: stages.update(late=stages.pop("early")),
    "private": lambda _: __private.append(1),
    "method": lambda _: note(1),
    "objects": lambda _: shelves[0].append(1),
    "mask": lambda _: land.__setitem__(0, np.ma.masked),
    "environment": lambda _: os.environ.update(KEEPER="1"),
    "first-mask": lambda _: sea.__setitem__(0, np.ma.masked),
    "memoryview": lambda _: window.__setitem__(0, 1.0),
    "flat": lambda _: flat.__setitem__(0, 1.0),
    "open-figure": lambda _: plt.plot([1, 2]) and 0,
    "closed-figure": lambda _: plt.plot([1, 2]) and plt.close(),
    "numbered": lambda _: next(numbered)[1],
    "queue": lambda _: mail.put(1),
    "mmap": lambda _: operator.setitem(page, 0, 1),
    "ctypes": lambda _: setattr(clock, "value", 1),
    "histogram": lambda _: np.add.at(table, [1], 1),
    "bound-histogram": lambda _: scatter(table, [1], 1),
    "running-sum": lambda _: np.ones(10).cumsum(out=table)[0],
    "global": set_time,
    "closure": make_latch(),
    "default": remember,
    "list": lambda _: history.append(1),
    "deque": lambda _: recent.append(2.0),
    "nested": lambda _: nested["inner"][0].update(calls=1),
    "attribute": lambda _: setattr(model, "rate", 2.0),
    "class": lambda _: setattr(Model, "made", 1),
    "options": lambda _: setattr(options, "rate", 2.0),
    "generator": lambda _: generator.random(),
    "counter": lambda _: next(counter),
    "iterator": lambda _: next(series),
    "thread-local": lambda _: setattr(own, "last", 1),
    "random": lambda _: random.random(),
    "array": lambda _: table.fill(1),
    "exception": helper,
    "exit": lambda _: sys.exit(0),
    "undeclared-global": lambda call: setattr(call.globals, "cuont", 1),
    "set-global": lambda call: setattr(call.globals, "count", 1),
    "fraction": lambda call: setattr(call.globals, "count", 0.5),
    "beyond": lambda tile: tile.read(u, tile.box.shifted(0, 99)),
    "write-input": lambda tile: tile.read(u).fill(0),
}
way = WAYS[sys.argv[1].removesuffix("-loop")]
is_in_loop = sys.argv[1].endswith("-loop")


@program.phase(updates=u)
def add(tile):
    is_time = not is_in_loop and tile.step == RARE_STEP and tile.box.contains(31, 31)
    tile.write(u)[...] += (way(tile) or 0) if is_time else 1


def iterate(loop):
    if loop.run(add).step == RARE_STEP and is_in_loop:
        way(loop)
    return loop.step < 30


program.run(iterate)
