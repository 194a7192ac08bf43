"""Kernels that change a rate, and put it back. Usage: borrower.py WAY"""

import argparse
import dataclasses
import functools
import sys
import threading
import time
import typing

import bellows
import numpy as np

way = sys.argv[1]
rate, options, table, stack = 1, argparse.Namespace(rate=1), {"rate": 1}, [1]
timers, has_met = {}, threading.Event()


@dataclasses.dataclass
class Settings:
    rate: float = 1


class Pair(typing.NamedTuple):
    first: float = 1
    second: float = 2


settings, pair = Settings(), Pair()


def set_field(value):
    settings.rate = value


def set_global(value):
    global rate
    rate = value


def make_cell():
    cell = 1

    def put(value):
        nonlocal cell
        cell = value

    return put, lambda: cell


def set_through(alias, value):
    alias["rate"] = value


def set_attribute(value):
    options.rate = value


put, get = {
    "global": (set_global, lambda: rate),
    "attribute": (set_attribute, lambda: options.rate),
    "field": (set_field, lambda: settings.rate),
    "alias": (functools.partial(set_through, table), lambda: table["rate"]),
    "method": (functools.partial(stack.__setitem__, 0), lambda: stack[0]),
    "cell": make_cell(),
}.get(way, (None, None))
program = bellows.Program((32, 32))
u = program.field("u")


def borrow(tile):
    """No call ends while the rate differs: the first tile's change lies within all calls."""
    seen = []
    for moment in range(40):
        if tile.box.lower == (0, 0) and moment in (15, 20):
            put(0.5 if moment == 15 else 1)
        seen.append(get())
        time.sleep(0.002)
    tile.write(u)[...] += min(seen)


def meet(tile):
    """It names only what it cannot change, or what is vouched for, so two calls run at once."""
    time.sleep(0.02)
    if tile.step == 5 and timers.setdefault("first", tile.box) != tile.box:
        has_met.set()
    assert tile.step != 5 or has_met.wait(60)
    tile.write(u)[...] += np.sqrt(options.rate) + table["rate"] + rate
    tile.write(u)[...] += settings.rate + Settings.rate + pair.first + sum(pair)


add = program.phase(updates=u)(meet if way == "meet" else borrow)
program.run(lambda loop: loop.run(add).step < (7 if way == "meet" else 2))
