"""bellows.h, as ctypes spells it."""

import ctypes
import os
from collections.abc import Sequence
from ctypes import POINTER, Structure, c_bool, c_char_p, c_double, c_int, c_int64, c_void_p
from typing import Any

import numpy as np

from bellows import launch

TYPES = {np.dtype(name): code for code, name in enumerate(["f8", "f4", "i8", "i4", "u1"])}
READS, UPDATES, WRITES, OVERWRITES = range(1, 5)
ALL_MEMBERS = -1

FileName = str | os.PathLike[str]
Triple = c_int64 * 3
Handle = ctypes.c_uint32  # A struct of one such is passed in the same way.


class Box(Structure):
    _fields_ = [("lower", Triple), ("upper", Triple)]


class Halo(Structure):
    _fields_ = [("below", c_int * 3), ("above", c_int * 3), ("corners", c_bool)]


class FieldOptions(Structure):
    _fields_ = [
        ("outside", c_double),
        ("staggered", c_bool * 3),
        ("margin", POINTER(Halo)),
        ("width", c_int64),
        ("width_last", c_bool),
        ("integer_outside", c_int64),
        ("coarsen", c_int64 * 3),
    ]


class Tile(Structure):
    _fields_ = [
        ("box", Box),
        ("step", c_int64),
        ("globals", c_void_p),
        ("runtime", c_void_p),
        ("whole", Box),
        ("member", c_int64),
    ]


class View(Structure):
    _fields_ = [
        ("data", c_void_p),
        ("array", c_void_p),
        ("box", Box),
        ("bounds", Box),
        ("stride", c_int64 * 4),
        ("width", c_int64),
        ("dimensions", c_int),
        ("width_last", c_bool),
        ("is_for_writing", c_bool),
        ("field", Handle),
        ("tile", c_void_p),
    ]


class SnapshotOptions(Structure):
    _fields_ = [
        ("series", c_char_p),
        ("box", POINTER(Box)),
        ("every", Triple),
        ("time", POINTER(c_double)),
    ]


Kernel = ctypes.CFUNCTYPE(None, c_void_p, c_void_p)
EdgeFunction = ctypes.CFUNCTYPE(None, c_void_p, POINTER(Box), c_int, c_void_p)
Body = ctypes.CFUNCTYPE(c_bool, c_void_p, c_void_p)

# To give up the interpreter's lock is to queue for it again, so a kernel's calls keep it. Those of
# the loop may wait, or in a thread that did not begin it, never return.
_LOCKED = ctypes.PyDLL(launch.LIBRARY)
_UNLOCKED = ctypes.CDLL(launch.LIBRARY)


def _bind(name: str, result: Any, *arguments: Any, library: ctypes.CDLL = _LOCKED) -> Any:
    function = library[f"bellows_{name}"]
    function.restype, function.argtypes = result, arguments
    return function


P = c_void_p
raise_fence = _bind("raise_fence", None)
create = _bind("create", P, c_int, P, P)
members = _bind("members", None, P, c_int64)
coordinates = _bind("coordinates", None, P, P, P, c_char_p)
set_units = _bind("set_units", None, P, Handle, c_char_p)
name_component = _bind("name_component", None, P, Handle, c_char_p)
per_member = _bind("per_member", None, P, Handle)
sum_over_members = _bind("sum_over_members", Handle, P, Handle)
add_globals = _bind("add_globals", P, P, ctypes.c_size_t)
add_field = _bind("add_field", Handle, P, c_char_p, c_int, P)
add_frames = _bind("add_frames", Handle, P, c_char_p, c_int, c_int64, P)
add_list = _bind("add_list", Handle, P, c_char_p, c_int, c_int64)
make_record = _bind("make_record", P, P, Handle)
add_member = _bind("add_member", P, P, c_char_p, c_char_p, *[ctypes.c_size_t] * 3, P)
add_reduction = _bind("add_named_reduction", Handle, P, c_char_p, c_int, c_int, c_int64)
mirror = _bind("mirror", None, P, Handle, c_int, c_int, P)
extend = _bind("extend", None, P, Handle, c_int)
edge = _bind("edge", None, P, Handle, c_int, EdgeFunction, P)
limit_tiles = _bind("limit_tiles", None, P, P, P, P)
add_start = _bind("add_start", None, P, Kernel, P)
load = _bind("load_member", None, P, Handle, c_char_p, c_char_p, c_char_p, P, P)
add_phase = _bind("add_phase", Handle, P, c_char_p, Kernel, P)
uses = _bind("uses", None, P, Handle, c_int, Handle)
reads = _bind("reads", None, P, Handle, Handle, Halo)
swaps = _bind("swaps", None, P, Handle, Handle, Handle)
discards = _bind("discards", None, P, Handle, Handle)
reduces = _bind("reduces", None, P, Handle, Handle)
any_box = _bind("any_box", None, P, Handle)
appends = _bind("appends", None, P, Handle, Handle)
expect_steps = _bind("expect_steps", None, P, c_int64)
stop_after = _bind("stop_after", None, P, c_int64)
return_on_failure = _bind("return_on_failure", None, P)
keep_with_loop = _bind("keep_with_loop", None, P, ctypes.c_uint)
run = _bind("run", c_int, P, Body, P, library=_UNLOCKED)

must_return = _bind("must_return", c_bool)
fail = _bind("fail", None, c_char_p, library=_UNLOCKED)
note_state = _bind("note_state", None, c_char_p, library=_UNLOCKED)
note_object = _bind("note_object", None, c_char_p, P, ctypes.c_size_t)
note_handle = _bind("note_handle", None, c_char_p, P, ctypes.c_size_t)
is_vouched_for = _bind("is_vouched_for", c_bool, c_char_p)

read = _bind("read", View, P, Handle, c_int)
write = _bind("write", View, P, Handle, c_int)
halo_at_edge = _bind("halo_at_edge", Halo, P, Handle)
read_list = _bind("read_list", P, P, Handle, P)
write_list = _bind("write_list", P, P, Handle, c_int64)
append = _bind("append", None, P, Handle, P, c_int64)
reduce = _bind("reduce", None, P, Handle, c_int64, c_double)
reduce_integer = _bind("reduce_integer", None, P, Handle, c_int64, c_int64)
tile_emit = _bind("tile_emit", None, P, c_char_p)
tile_append_file = _bind("tile_append_file", c_char_p, P, c_char_p)
tile_replace_file = _bind("tile_replace_file", c_char_p, P, c_char_p)

run_phase = _bind("run_phase", None, P, Handle, library=_UNLOCKED)
run_on_frame = _bind("run_phase_on_frame", None, P, Handle, c_int64, library=_UNLOCKED)
cell = _bind("cell", c_double, P, Handle, c_int64, c_int64, c_int64, c_int64, library=_UNLOCKED)
cell_integer = _bind("cell_integer", c_int64, P, Handle, *[c_int64] * 4, library=_UNLOCKED)
result = _bind("result", c_double, P, Handle, c_int64, library=_UNLOCKED)
result_integer = _bind("result_integer", c_int64, P, Handle, c_int64, library=_UNLOCKED)
snapshot = _bind("snapshot", None, P, c_int, P, P, library=_UNLOCKED)
emit = _bind("emit", None, P, c_char_p, library=_UNLOCKED)
record = _bind("record", None, P, c_char_p, c_double, library=_UNLOCKED)
choose_member = _bind("choose_member", None, P, c_int64)
append_file = _bind("append_file", c_char_p, P, c_char_p, library=_UNLOCKED)
replace_file = _bind("replace_file", c_char_p, P, c_char_p, library=_UNLOCKED)
allow_export = _bind("allow_export", None, P, library=_UNLOCKED)
final_globals = _bind("final_globals", P)
globals_of = _bind("globals", P, P)
step = _bind("step", c_int64, P)
iteration = _bind("iteration", c_int64, P)


class MustReturn(BaseException):
    """Leaves a kernel or the loop, when the job has rolled back or a call has failed."""


def check() -> None:
    if must_return():
        raise MustReturn


def draft(ask: Any, address: int, name: FileName) -> str:
    """The path that one of the calls for files gives."""
    encoded = os.fsencode(name)
    if b"\0" in encoded:
        raise ValueError(f"the name {name!r} has a null character")
    path = ask(address, encoded)
    check()
    return os.fsdecode(path)


def label(text: str) -> bytes:
    if "\0" in text:
        raise ValueError(f"the name {text!r} has a null character")
    return text.encode()


def triple(values: Sequence[Any], dimensions: int, rest: int = 0) -> tuple[Any, ...]:
    """From NumPy's order of axes to x, y, z."""
    if len(values) != dimensions:
        raise ValueError(f"{values} needs one value for each of the grid's {dimensions} axes")
    return (*reversed(values), *[rest] * (3 - dimensions))
