"""Readies Numba's functions. It is imported only by a program that has some."""

import contextlib
from collections.abc import Iterable
from typing import Any

import numba
import numpy as np

from bellows import launch


def prepare(functions: Iterable[Any]) -> None:
    """Has them give up the interpreter's lock, and for a job, loads all that their caches hold.

    Those files then are inputs. Other versions are compiled in each node's memory: a cache that
    changed while the job ran could give two nodes different code.
    """
    for function in functions:
        if function.targetoptions.get("nopython"):
            function.targetoptions.setdefault("nogil", True)
        if launch.IS_FOR_JOB and function.stats.cache_path is not None:
            _load_all(function)
            function._cache.disable()
    if launch.IS_FOR_JOB:  # The first call imports most of Numba.
        numba.njit(lambda values: values.sum())(np.zeros((2, 3))[:, 1:])


def _load_all(function: Any) -> None:
    cache = function._cache
    for key in cache._cache_file._load_index():
        signature = key[0]
        if key == cache._index_key(signature, function.targetctx.codegen()):
            with contextlib.suppress(RuntimeError):  # It has all the signatures that it may have.
                function.compile(signature)
