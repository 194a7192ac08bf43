"""Holds a program's own objects to what they were at run().

Each node has its own interpreter, so what one call leaves in an object reaches no other node and no
save. The freeze does not see the interpreter's heap. So all that the program's modules and
functions refer to is looked at after every call, and its arrays are read-only.
See docs/variables.md.
"""

import array
import collections
import contextlib
import ctypes
import functools
import gc
import io
import itertools
import logging
import mmap
import operator
import os
import pathlib
import pickle
import queue
import random
import sys
import sysconfig
import threading
import types
import zlib
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from bellows import maps, native, pointers, read_only, tables

ATOMS = frozenset({int, float, complex, bool, str, bytes, type(None)})
_CONSTANT = (
    tuple,
    frozenset,
    functools.partial,
    types.MethodType,
    types.BuiltinMethodType,
    types.MethodWrapperType,
    types.MappingProxyType,
    staticmethod,
    classmethod,
    enumerate,
    zip,
    map,
    filter,
    itertools.chain,
    itertools.islice,
)
_CONTAINERS = (list, set, dict, collections.deque, types.CellType, types.GeneratorType)
# What changes inside these bears on no result: locks, printing, and the parts of a path.
_UNWATCHED = (
    io.IOBase,
    logging.Filterer,
    logging.LoggerAdapter,
    pathlib.PurePath,
    threading.Condition,
    threading.Semaphore,
    threading.Thread,
    ctypes.CDLL,
)
_GENERATORS = (random.Random, np.random.Generator, np.random.RandomState, np.random.BitGenerator)
_BYTES = (bytearray, array.array, np.void, ctypes.Array, ctypes.Structure, ctypes._SimpleCData)
# The standard library keeps these in a program's classes, and works them out when first asked.
_CACHES = frozenset({"__slotnames__", "__annotations__", "_value2member_map_", "_inverted_"})
LOCKS = (type(threading.Lock()), type(threading.RLock()), threading.Condition)
_LONGEST_WAIT_FOR_LOCK_S = 60
# The ends of each are compared after every call.
_MOST_FROZEN_ARRAYS = 256
_BORDER = [object()]
_LIBRARIES = (sysconfig.get_path("stdlib") + os.sep, os.path.dirname(__file__) + os.sep)


def is_own(module: object) -> bool:
    """Whether it is the program's, and not an installed library's."""
    if module is sys.modules["__main__"]:
        return True
    path = vars(module).get("__file__") if isinstance(module, types.ModuleType) else None
    return isinstance(path, str) and not _is_installed(path)


def _is_installed(path: str) -> bool:
    return path.startswith(_LIBRARIES) or "-packages/" in path


def is_own_function(function: object) -> bool:
    """Also if it is of no module that was imported, as after exec() or runpy."""
    if not (_has_class(function) and isinstance(function, types.FunctionType)):
        return False
    module = sys.modules.get(function.__globals__.get("__name__", ""))
    if getattr(module, "__dict__", None) is function.__globals__:
        return is_own(module)
    path = function.__code__.co_filename
    return path == "<string>" or not (path.startswith("<") or _is_installed(path))


def is_own_class(kind: type) -> bool:
    module = sys.modules.get(kind.__module__)
    if module is None or kind.__module__ == "builtins":
        return any(map(is_own_function, vars(kind).values()))
    return is_own(module)


def _has_class(value: object) -> bool:
    """Some objects answer only for their own attributes, and would make isinstance() raise."""
    try:
        return isinstance(value.__class__, type)
    except Exception:
        return False


def _owner_of(cells: NDArray[Any]) -> NDArray[Any]:
    return _owner_of(cells.base) if isinstance(cells.base, np.ndarray) else cells


def is_compiled(function: object) -> bool:
    """By Numba, which need not be installed."""
    return type(function).__name__ == "CPUDispatcher"


def own_modules() -> list[types.ModuleType]:
    return [module for module in list(sys.modules.values()) if is_own(module)]


def roots_of(functions: Iterable[Callable[..., Any]]) -> list[tuple[str, Any]]:
    own = [(getattr(root, "__name__", "a kernel"), root) for root in (*own_modules(), *functions)]
    return [("os.environ", vars(os.environ)["_data"]), *own]


def _leads_on(value: object) -> bool:
    return type(value) not in ATOMS or (type(value) is int and value in pointers.ADDRESSES)


def _are_same(now: list[Any], before: list[Any]) -> bool:
    return len(now) == len(before) and all(map(operator.is_, now, before))


def _contents_of(container: Any) -> list[Any]:
    """The collector leaves out a dictionary's keys if they are all strings."""
    keys = dict.keys(container) if isinstance(container, dict) else ()
    return [*gc.get_referents(container), *keys]


def short(name: str) -> str:
    return name.removeprefix("__main__.")


class Watch:
    """From its making until release(). Libraries' modules and classes are not watched."""

    def __init__(self, roots: Iterable[tuple[str, Any]]) -> None:
        """Each root has a name."""
        self._locals: list[tuple[str, threading.local, dict[str, Any]]] = []
        self._thread = threading.local()
        self.compiled: list[Any] = []
        """The Numba functions that were found."""
        self._names: list[str] = []
        self._containers: list[Any] = []
        self._namespaces: dict[int, dict[str, Any]] = {}  # Copies, by the originals' ids.
        self._arrays: list[tuple[str, NDArray[Any]]] = []
        self._of_packages: list[NDArray[Any]] = []
        self._locks: list[Any] = []
        self._maps: dict[mmap.mmap, str] = {}
        self._gauges: list[tuple[str, Callable[[], Any], Any]] = []
        # A kernel that draws is found by spot checks, at less cost.
        self._of_loop = [
            self._gauge(name, _pickler_of(vars(module)[member]))
            for name, module, member in (
                ("random", random, "_inst"),
                ("numpy.random", np.random.mtrand, "_rand"),
            )
        ]
        self._of_loop.append(self._gauge("figures-left-open-in-pyplot", _count_artists))
        self._roots = list(roots)
        self._pointers = pointers.Pointers(is_own_class)
        todo = collections.deque(self._roots)
        seen: dict[int, Any] = {}
        while todo:
            name, value = todo.popleft()
            if id(value) not in seen and _has_class(value):
                seen[id(value)] = value
                self._pointers.note(short(name), value)
                if type(value) is not int:
                    todo.extend(part for part in self._add(name, value) if _leads_on(part[1]))
        self._tell_runtime()
        maps.watch(self._maps)
        if any(map(read_only.evades, seen.values())):
            for name, cells in self._arrays:
                self._gauges.append(self._gauge(name, functools.partial(_checksum, cells)))
        self._contents = [_contents_of(container) for container in self._containers]
        # Without borders, an item could pass from one container to the next unseen.
        self._bordered = [one for container in self._containers for one in (container, _BORDER)]
        self._keys = [dict.keys(one) for one in self._containers if isinstance(one, dict)]
        self._all_contents = self._read_all()

    def enter_thread(self) -> None:
        """Before a call. A new thread gets the plain values that main() gave a threading.local."""
        if hasattr(self._thread, "gauges"):
            return
        self._thread.gauges = []
        for name, local, of_main in self._locals:
            vars(local).update({key: one for key, one in of_main.items() if type(one) in ATOMS})
            self._thread.gauges.append(self._gauge(name, functools.partial(_ids_in, local)))

    def check(self, is_loop: bool = False) -> None:
        """Fails the calling kernel or loop, if anything has changed."""
        changed = self._find_breaches(is_loop)
        # A call on another thread may be about to put back what it has changed under a lock.
        for lock in self._locks:
            if changed and lock.acquire(timeout=_LONGEST_WAIT_FOR_LOCK_S):
                try:
                    again = self._find_breaches(is_loop)
                finally:
                    lock.release()
                changed = [name for name in changed if name in again]
        if changed:
            native.note_state(changed[0].encode())
            native.check()

    def release(self) -> None:
        for _, frozen in sorted(self._arrays, key=lambda one: one[1].base is not None):
            with contextlib.suppress(ValueError):  # Its base was read-only from the start.
                frozen.flags.writeable = True

    def _tell_runtime(self) -> None:
        """Compiled code heeds no array's flag, so the runtime freezes the cells too. It often asks
        for a writable array that it only reads, so one within a package's object stays so."""
        for name in vars(sys.modules["__main__"]):
            native.note_object(str(name).encode(errors="replace"), None, 0)
        needed = {id(_owner_of(cells)) for cells in self._of_packages}
        owners = [
            one for one in self._arrays if one[1].flags.owndata and not one[1].dtype.hasobject
        ]
        owners.sort(key=lambda one: id(one[1]) not in needed)
        frozen = set()
        for name, cells in owners[:_MOST_FROZEN_ARRAYS]:
            if cells.flags.forc:
                frozen.add(id(cells))
                word = short(name).encode(errors="replace")
                native.note_object(word, cells.ctypes.data, cells.nbytes)
        were_writable = {id(cells) for _, cells in self._arrays}
        for cells in self._of_packages:
            if id(cells) in were_writable and id(owner := _owner_of(cells)) in frozen:
                was_writable = owner.flags.writeable
                owner.flags.writeable = cells.flags.writeable = True
                owner.flags.writeable = was_writable or owner is cells

    def _find_breaches(self, is_loop: bool) -> list[str]:
        """The names of what has changed, unless the user has vouched for it."""
        now = self._read_all()
        names = [] if _are_same(now, self._all_contents) else list(self._find_changes())
        gauges = self._gauges + getattr(self._thread, "gauges", [])
        gauges += self._of_loop if is_loop else []
        names += [name for name, read, first in gauges if read() != first]
        names += [name for mapped, name in self._maps.items() if maps.has_read_on(mapped)]
        breaches = [name for name in map(short, names) if not native.is_vouched_for(name.encode())]
        if not breaches:
            self._all_contents = now
        return breaches

    def _read_all(self) -> list[Any]:
        contents = gc.get_referents(*self._bordered)
        contents.extend(itertools.chain.from_iterable(self._keys))
        return contents

    def _find_changes(self) -> Iterator[str]:
        for name, container, contents in zip(self._names, self._containers, self._contents):
            if _are_same(_contents_of(container), contents):
                continue
            if (before := self._namespaces.get(id(container))) is None:
                yield name
                continue
            for key in [*container, *before]:
                if container.get(key, self) is not before.get(key, self) and key not in _CACHES:
                    yield f"{name}.{key}"

    @staticmethod
    def _gauge(name: str, read: Callable[[], Any]) -> tuple[str, Callable[[], Any], Any]:
        return name, read, read()

    def _watch(self, name: str, container: Any) -> Iterator[tuple[str, Any]]:
        self._names.append(name)
        self._containers.append(container)
        return ((name, part) for part in gc.get_referents(container))

    def _add_namespace(self, name: str, members: dict[str, Any]) -> Iterator[tuple[str, Any]]:
        if id(members) in self._namespaces:
            return
        self._watch(name, members)
        self._namespaces[id(members)] = before = dict(members)
        for key, value in before.items():
            is_pythons = key in _CACHES or (str(key).startswith("__") and key.endswith("__"))
            if not is_pythons or isinstance(value, types.FunctionType):
                yield f"{name}.{key}", value

    def _add_function(self, function: types.FunctionType) -> Iterator[tuple[str, Any]]:
        yield function.__name__, vars(function).get("__wrapped__")
        if not is_own_function(function):
            return
        function.__globals__.setdefault("__warningregistry__", {})
        home = function.__globals__.get("__name__") or function.__name__
        yield from self._add_namespace(home, function.__globals__)
        yield from zip(function.__code__.co_freevars, function.__closure__ or ())
        for defaults in (function.__defaults__, function.__kwdefaults__):
            yield f"a default of {function.__name__}", defaults
        yield from self._add_namespace(function.__name__, vars(function))

    def _add_object(self, name: str, value: Any) -> Iterator[tuple[str, Any]]:
        is_own_kind = is_own_class(type(value))
        package = str(type(value).__module__).partition(".")[0]
        if isinstance(value, LOCKS) and "._" not in name:
            self._locks.append(value)
        if not is_own_kind and (isinstance(value, _UNWATCHED) or package in ("bellows", "numba")):
            return
        if not is_own_kind and package not in sys.stdlib_module_names:
            parts = gc.get_referents(value)  # Its slots, and its attributes or their dictionary.
            parts += gc.get_referents(*(one for one in parts if type(one) is dict))
            self._of_packages += [one for one in parts if type(one) is np.ndarray]
        has_slots = any("__slots__" in vars(base) for base in type(value).__mro__)
        if type(value).__dictoffset__ != 0 and isinstance(getattr(value, "__dict__", None), dict):
            yield from self._add_namespace(name, vars(value))
        if isinstance(value, _CONSTANT):
            yield from ((name, part) for part in gc.get_referents(value))
        elif is_own_kind or has_slots or isinstance(value, _CONTAINERS):
            yield from self._watch(name, value)

    def _add(self, name: str, value: Any) -> Iterator[tuple[str, Any]]:
        """Watches `value`, and gives what that refers to."""
        if isinstance(value, types.ModuleType):
            if is_own(value):
                vars(value).setdefault("__warningregistry__", {})
                yield from self._add_namespace(value.__name__, vars(value))
        elif isinstance(value, type):
            if is_own_class(value):
                yield from self._add_namespace(value.__name__, gc.get_referents(vars(value))[0])
                yield from ((name, base) for base in value.__bases__)
        elif isinstance(value, types.FunctionType):
            yield from self._add_function(value)
        elif isinstance(value, np.ndarray):
            if value.flags.writeable:
                value.flags.writeable = False
                self._arrays.append((name, value))
            if not isinstance(value.base, mmap.mmap):  # Only the array leads there.
                yield name, value.base
            if isinstance(value, np.ma.MaskedArray):
                self._gauges.append(self._gauge(name, lambda: id(vars(value).get("_mask"))))
                yield name, vars(value).get("_mask")
            if value.dtype == object:
                yield from ((name, item) for item in value.flat)
        elif isinstance(value, np.flatiter):
            yield name, value.base
        elif isinstance(value, functools._lru_cache_wrapper):
            self._gauges.append(self._gauge(name, lambda: value.cache_info().currsize))
            yield name, value.__wrapped__
            yield from ((name, part) for part in gc.get_referents(value))
        elif isinstance(value, functools.cached_property):
            yield name, value.func
        elif tables.is_one(value):
            yield from ((name, part) for part in tables.settle(value))
            self._gauges.append(self._gauge(name, functools.partial(tables.shape_of, value)))
        elif is_compiled(value):
            self.compiled.append(value)
        else:
            if isinstance(value, threading.local):
                self._locals.append((name, value, dict(vars(value))))
                return
            if isinstance(value, mmap.mmap):
                self._maps[value] = name
            if (read := _reader_of(value)) is not None:
                self._gauges.append(self._gauge(name, read))
            yield from self._add_object(name, value)


def _ids_in(local: threading.local) -> dict[str, int]:
    return {key: id(member) for key, member in vars(local).items()}


def _count_artists() -> dict[int, int]:
    """Of each figure that pyplot has open, by its number."""
    helpers = sys.modules.get("matplotlib._pylab_helpers")
    managers = helpers.Gcf.figs if helpers else {}
    return {number: len(one.canvas.figure.findobj()) for number, one in managers.items()}


def _checksum(cells: NDArray[Any]) -> int:
    return zlib.crc32(cells.tobytes())


def _pickler_of(generator: Any) -> Callable[[], bytes]:
    """To pickle a Mersenne twister takes longer than a short superstep. All its state lies in the
    objects themselves, so it is pickled again only if their bytes have changed."""
    twister = getattr(generator, "_bit_generator", None)
    if type(generator) is np.random.RandomState and type(twister) is np.random.MT19937:
        objects = [generator, twister]
    elif type(generator) is random.Random:
        objects = [generator]
    else:
        return functools.partial(pickle.dumps, generator)
    head = object.__basicsize__
    views = [
        (ctypes.c_char * (type(one).__basicsize__ - head)).from_address(id(one) + head)
        for one in objects
    ]
    last: tuple[Any, bytes] = None, b""

    def read() -> bytes:
        nonlocal last
        now = [*map(bytes, views), getattr(generator, "gauss_next", None)]
        if now != last[0] or getattr(generator, "_bit_generator", None) is not twister:
            last = now, pickle.dumps(generator)
        return last[1]

    return read


def _reader_of(value: Any) -> Callable[[], Any] | None:
    """For an object whose state is no other object."""
    if isinstance(value, _GENERATORS) and not isinstance(value, random.SystemRandom):
        return _pickler_of(value)
    if isinstance(value, _BYTES):
        return value.tobytes if isinstance(value, np.void) else functools.partial(bytes, value)
    if isinstance(value, memoryview):
        with contextlib.suppress(ValueError):  # It has been released.
            return None if value.readonly else value.tobytes
    if isinstance(value, mmap.mmap) and not value.closed:
        with memoryview(value) as view:
            is_fixed = view.readonly
        return lambda: (maps.shared_position(value), is_fixed or zlib.crc32(value))
    if isinstance(value, queue.SimpleQueue):
        return value.qsize
    if isinstance(value, threading.local):
        return functools.partial(_ids_in, value)
    if isinstance(value, types.GeneratorType):
        return lambda: value.gi_frame and value.gi_frame.f_lasti
    if type(value).__module__ in ("builtins", "itertools") and isinstance(value, Iterator):
        with contextlib.suppress(TypeError):
            value.__reduce__()
            return lambda: [part for part in value.__reduce__()[1:]]
    return None
