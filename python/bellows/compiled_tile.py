"""Tile, for a kernel that Numba compiles. Such a kernel never takes the interpreter's lock."""

import ctypes
from collections.abc import Callable
from typing import Any

import numba
import numpy as np
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, models, overload_attribute, overload_method, typeof_impl
from numba.np.arrayobj import populate_array

from bellows import native
from bellows.handles import Box, Field, Reduction, TileList
from bellows.tile import Halos

Code = Callable[..., Any]
_WORD = ctypes.c_int64


class TileType(types.Opaque):  # type: ignore[misc]
    def __init__(self, dimensions: int, globals_type: np.dtype[Any], halos: Halos) -> None:
        self.dimensions, self.globals_type, self.halos = dimensions, globals_type, halos
        super().__init__(f"Tile{id(self)}")


class HandleType(types.Opaque):  # type: ignore[misc]
    """Each handle has a type of its own, so all that it says is known when a kernel is compiled."""

    def __init__(self, handle: Field | TileList | Reduction) -> None:
        self.handle = handle
        super().__init__(f"{type(handle).__name__}{id(handle)}")


for _type in (TileType, HandleType):
    numba.extending.register_model(_type)(models.OpaqueModel)
for _handle in (Field, TileList, Reduction):
    typeof_impl.register(_handle)(lambda handle, _: HandleType(handle))
numba.core.imputils.lower_constant(HandleType)(lambda context, *_: context.get_dummy_value())


def _function(bound: Any, result: Any, *arguments: Any) -> Any:
    """Numba passes addresses and handles as plain integers."""
    return ctypes.CFUNCTYPE(result, *arguments)(ctypes.cast(bound, ctypes.c_void_p).value or 0)


# A large struct is returned through a first argument.
_READ, _WRITE = (_function(one, None, *[_WORD] * 4) for one in (native.read, native.write))
_READ_LIST = _function(native.read_list, _WORD, _WORD, _WORD, _WORD)
_REDUCE = _function(native.reduce, None, _WORD, _WORD, _WORD, ctypes.c_double)
_REDUCE_INTEGER = _function(native.reduce_integer, None, *[_WORD] * 4)


def _intrinsic(result: Any, generate: Code) -> Any:
    """A function of one argument. `generate` is given Numba's context, a builder and that."""
    return intrinsic(
        lambda _, argument: (
            result(argument),
            lambda context, builder, _, values: generate(context, builder, values[0]),
        )
    )


_address_of = _intrinsic(types.int64, lambda _, code, tile: code.ptrtoint(tile, cgutils.intp_t))
_word_at = _intrinsic(
    types.int64, lambda _, code, at: code.load(code.inttoptr(at, cgutils.intp_t.as_pointer()))
)
_room_for_view = _intrinsic(
    types.int64,
    lambda _, code, __: code.ptrtoint(
        cgutils.alloca_once(code, cgutils.intp_t, ctypes.sizeof(native.View) // 8), cgutils.intp_t
    ),
)


def _array_maker(dtype: np.dtype[Any], axes: int, layout: str, is_writable: bool) -> Any:
    """A function of one tuple: the address, the shape and the strides."""
    kind = types.Array(numba.from_dtype(dtype), axes, layout, readonly=not is_writable)

    def generate(context: Any, builder: Any, packed: Any) -> Any:
        address, *sizes = cgutils.unpack_tuple(builder, packed)
        array = context.make_array(kind)(context, builder)
        data = builder.inttoptr(address, array.data.type)
        populate_array(array, data, sizes[:axes], sizes[axes:], dtype.itemsize, None)
        return array._getvalue()

    return _intrinsic(kind, generate)


def _code(arguments: str, lines: list[str], **names: Any) -> Code:
    """Numba builds no tuple in a loop, so one that depends on the grid's axes is written out."""
    scope = {**globals(), **names}
    exec(f"def code({arguments}):\n" + "".join(f"    {line}\n" for line in lines), scope)
    code: Code = scope["code"]
    return code


def _words(base: str, offset: int, dimensions: int) -> list[str]:
    """The elements of an array of x, y and z, in NumPy's order."""
    return [f"_word_at({base} + {offset + 8 * axis})" for axis in reversed(range(dimensions))]


def _view(tile: TileType, field: Field, is_writable: bool, is_whole: bool) -> Code:
    if is_whole and not field.has_margin:
        raise numba.TypingError(f"the field '{field.name}' declares no margin")
    size, axes = field.dtype.itemsize, tile.dimensions
    none = [0] * axes, [0] * axes
    below, above = none if is_writable or is_whole else tile.halos.get(field, none)
    box = (native.View.bounds if is_whole else native.View.box).offset
    ends = zip(_words("view", box, axes), _words("view", box + native.Box.upper.offset, axes))
    shape = [f"{high} - {low} + {a + b}" for (low, high), a, b in zip(ends, below, above)]
    strides = [f"{size} * {one}" for one in _words("view", native.View.stride.offset, axes)]
    first = (native.View.array if is_whole else native.View.data).offset
    address = f"_word_at(view + {first})" + "".join(map(" - {} * {}".format, below, strides))
    if field.width is not None:
        shape, strides = [*shape, str(field.width)], [*strides, str(size)]
    lines = [
        "view = _room_for_view(0)",
        f"fetch(view, _address_of(tile), {field.id}, {native.TYPES[field.dtype]})",
        "if _word_at(view) == 0: raise ValueError",
        f"return make(({', '.join([address, *shape, *strides])}))",
    ]
    make = _array_maker(field.dtype, len(shape), "C" if is_whole else "A", is_writable)
    return _code("tile, field", lines, fetch=_WRITE if is_writable else _READ, make=make)


def _list(items: TileList) -> Code:
    make, id, size = _array_maker(items.dtype, 1, "C", False), items.id, items.dtype.itemsize

    def read(tile: Any, field: Any) -> Any:
        count = _room_for_view(0)
        address = _READ_LIST(_address_of(tile), id, count)
        return make((address, _word_at(count), size))

    return read


def _add_method(name: str, is_writable: bool, is_whole: bool) -> None:
    def choose(tile, field):  # type: ignore[no-untyped-def] # Numba compares the signatures.
        handle = getattr(field, "handle", None)
        if isinstance(handle, TileList) and name == "read":
            return _list(handle)
        return _view(tile, handle, is_writable, is_whole) if isinstance(handle, Field) else None

    overload_method(TileType, name, strict=False)(choose)


def _reduce(tile: TileType, reduction: HandleType, value: Any) -> Code | None:
    handle = reduction.handle
    if not isinstance(handle, Reduction):
        return None
    number = getattr(value, "dtype", value)
    if handle.is_integer and not isinstance(number, (types.Integer, types.Boolean)):
        raise numba.TypingError(f"a reduction of integers is given {value}")
    call = f"combine(_address_of(tile), {handle.id}, "
    lines = [call + "0, value)"]
    if handle.size is not None:
        lines = [
            f"if len(value) != {handle.size}: raise ValueError",
            f"for nth in range({handle.size}): {call}nth, value[nth])",
        ]
    combine = _REDUCE_INTEGER if handle.is_integer else _REDUCE
    return _code("tile, reduction, value", lines, combine=combine)


def _box(tile: TileType) -> Code:
    lower, upper = (
        ", ".join(_words("_address_of(tile)", native.Tile.box.offset + end, tile.dimensions))
        for end in (native.Box.lower.offset, native.Box.upper.offset)
    )
    return _code("tile", [f"return Box(({lower},), ({upper},))"], Box=Box)


def _step(tile: TileType) -> Code:
    return _code("tile", [f"return _word_at(_address_of(tile) + {native.Tile.step.offset})"])


def _member(tile: TileType) -> Code:
    return _code("tile", [f"return _word_at(_address_of(tile) + {native.Tile.member.offset})"])


def _globals(tile: TileType) -> Code:
    address = f"_word_at(_address_of(tile) + {native.Tile.globals.offset})"
    make = _array_maker(tile.globals_type, 1, "C", False)
    return _code("tile", [f"return make(({address}, 1, 0))[0]"], make=make)


def _refuse_file(tile: TileType, name: Any) -> Code:
    raise numba.TypingError(
        "a compiled kernel cannot write a file: call append() or replace() in a phase that is not "
        "compiled, or in the loop"
    )


def _scratch(tile: TileType, shape: Any, dtype: Any = np.float64) -> Code:
    return lambda tile, shape, dtype=np.float64: np.zeros(shape, dtype)


_add_method("read", False, False)
_add_method("write", True, False)
_add_method("read_whole", False, True)
_add_method("write_whole", True, True)
overload_method(TileType, "scratch", strict=False)(_scratch)
overload_method(TileType, "reduce", strict=False)(_reduce)
for _name in ("append", "replace"):
    overload_method(TileType, _name, strict=False)(_refuse_file)
for _name, _choose in (("box", _box), ("step", _step), ("member", _member), ("globals", _globals)):
    overload_attribute(TileType, _name, strict=False)(_choose)


def _compile(kernel: Any, tile_type: TileType, after_failure: Any) -> Any:
    """Gives a bellows_kernel. It calls `after_failure`, which is one too, if `kernel` raises."""
    as_tile = _intrinsic(tile_type, lambda _, code, at: code.inttoptr(at, cgutils.voidptr_t))
    report = _function(after_failure, None, _WORD, _WORD)
    # A cache would keep the handles' numbers and the runtime's addresses.
    options = {key: value for key, value in kernel.targetoptions.items() if key != "nopython"}
    uncached = numba.njit(kernel.py_func, locals=kernel.locals, **options)

    def enter(address: int, _: int) -> None:
        try:
            uncached(as_tile(address))
        except Exception:
            report(address, 0)

    uncached.compile((tile_type,))
    return numba.cfunc(types.void(types.int64, types.int64))(enter)


def _call_kept(context: Any, builder: Any, packed: Any) -> Any:
    tile, place = cgutils.unpack_tuple(builder, packed)
    kind = context.get_function_pointer_type(numba.typeof(_function(None, None, _WORD, _WORD)))
    builder.call(builder.load(builder.inttoptr(place, kind.as_pointer())), [tile, place])
    return context.get_dummy_value()


_call_kernel_at = _intrinsic(types.void, _call_kept)
_FORWARD = numba.cfunc(types.void(types.int64, types.int64))(
    lambda tile, place: _call_kernel_at((tile, place))
)


class CompiledKernel:
    """One that can be declared to the runtime before it is compiled."""

    def __init__(self, kernel: Any, tile_type: TileType, after_failure: Any) -> None:
        self._source = kernel, tile_type, after_failure
        self._address = _WORD()

    def callback(self) -> tuple[Any, int]:
        return native.Kernel(_FORWARD.address), ctypes.addressof(self._address)

    def compile(self) -> None:
        self._code = _compile(*self._source)
        self._address.value = self._code.address
