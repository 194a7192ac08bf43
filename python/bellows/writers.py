"""Tells from its bytecode whether a function could write to one of the program's objects.

It cannot if all that it names is a constant, or another function of that kind. What this does not
recognise counts as something that the function may change.
"""

import contextlib
import ctypes
import dis
import functools
import io
import logging
import pathlib
import types
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from bellows import handles, state

_CONSTANTS = (
    *state.LOCKS,
    np.dtype,
    np.ufunc,
    np.number,
    np.bool_,
    range,
    slice,
    types.EllipsisType,
    io.IOBase,
    pathlib.PurePath,
    logging.Logger,
    handles.Field,
    handles.TileList,
    handles.Reduction,
    handles.Phase,
    handles.Edge,
    # The freeze itself sees what compiled code writes.
    ctypes.CDLL,
    getattr(ctypes, "_CFuncPtr"),
)
_STORES = ("STORE_GLOBAL", "DELETE_GLOBAL", "STORE_DEREF", "DELETE_DEREF")
_LOADS = ("LOAD_GLOBAL", "LOAD_NAME", "LOAD_DEREF", "LOAD_CLASSDEREF")
# These instructions and names lead to objects that the code does not name.
_DETOURS = frozenset(
    "IMPORT_NAME DELETE_ATTR LOAD_FROM_DICT_OR_GLOBALS LOAD_FROM_DICT_OR_DEREF globals locals vars "
    "eval exec getattr setattr delattr __import__ import_module __globals__ f_globals __dict__ "
    "__closure__ __defaults__ __kwdefaults__".split()
)
_UNKNOWN = object()


def _members_of(value: Any) -> dict[str, Any]:
    """Of a module or an instance. It runs none of the program's code."""
    try:
        members = object.__getattribute__(value, "__dict__")
    except (AttributeError, TypeError):
        return {}
    return members if type(members) is dict and not issubclass(type(value), type) else {}


def _attribute_of(value: Any, key: str) -> Any:
    """Unknown if code would give it, as for a property or a method."""
    kind = value if issubclass(type(value), type) else type(value)
    of_class = next((vars(base)[key] for base in kind.__mro__ if key in vars(base)), _UNKNOWN)
    if not hasattr(type(of_class), "__get__"):
        return _members_of(value).get(key, of_class)
    if kind is not value and type(of_class).__name__ in ("_tuplegetter", "member_descriptor"):
        with contextlib.suppress(AttributeError):  # The slot is empty.
            return getattr(of_class, "__get__")(value)
    return _UNKNOWN


def _is_plain_named_tuple(kind: type) -> bool:
    """It has no method of the program's, and no room for attributes."""
    return (
        kind.__bases__ == (tuple,)
        and kind.__dictoffset__ == 0
        and not any(
            state.is_own_function(one) or isinstance(one, property)
            for name, one in vars(kind).items()
            if name != "__new__"
        )
    )


def _follow(name: str, value: Any, rest: list[dis.Instruction]) -> tuple[str, Any]:
    """As far as the instructions only pick parts, as in `options.rate` or `table["rate"]`."""
    if rest and rest[0].opname in ("LOAD_ATTR", "LOAD_METHOD"):
        key = rest[0].argval
        if (part := _attribute_of(value, key)) is not _UNKNOWN:
            return _follow(f"{name}.{key}", part, rest[1:])
    if [one.opname for one in rest[:2]] == ["LOAD_CONST", "BINARY_SUBSCR"] and type(value) is dict:
        if type(key := rest[0].argval) in state.ATOMS:
            return _follow(name, value.get(key), rest[2:])
    return name, value


def _named_by(code: types.CodeType, scope: Mapping[str, Any]) -> Iterator[tuple[str, Any]]:
    """`scope` has the globals, and the variables of the closure. Names are those of a refusal."""
    steps = list(dis.get_instructions(code))
    for nth, step in enumerate(steps):
        is_own_cell = step.opname.endswith("DEREF") and step.argval not in scope
        is_name = step.opcode in dis.hasname
        name = step.argval
        if step.opname.endswith("GLOBAL"):
            name = state.short(f"{scope.get('__name__')}.{name}")
        if step.opname in _DETOURS or (is_name and step.argval in _DETOURS):
            yield "", _UNKNOWN
        elif step.opname in _STORES and not is_own_cell:
            yield name, _UNKNOWN
        elif step.opname in _LOADS:
            yield _follow(name, scope.get(step.argval), steps[nth + 1 : nth + 9])
    for inner in code.co_consts:
        if isinstance(inner, types.CodeType):
            yield from _named_by(inner, scope)


def _closure_of(function: types.FunctionType) -> dict[str, Any]:
    variables = {}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or ()):
        try:
            variables[name] = cell.cell_contents
        except ValueError:  # It has no value yet.
            variables[name] = None
    return variables


def _parts_of_function(function: types.FunctionType) -> list[tuple[str, Any]]:
    closure, members = _closure_of(function), vars(function)
    if not state.is_own_function(function):
        return [("", members["__wrapped__"])] if "__wrapped__" in members else [*closure.items()]
    defaults = (*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values())
    has_attributes = bool(members.keys() - {"__wrapped__"})
    return [
        ("", _UNKNOWN if has_attributes else defaults),
        *_named_by(function.__code__, function.__globals__ | closure),
    ]


def _parts_of(name: str, value: Any) -> list[tuple[str, Any]] | None:
    """None if it may be changed itself."""
    kind = type(value)
    if kind in state.ATOMS or issubclass(kind, _CONSTANTS):
        return []
    if kind in (tuple, frozenset, handles.Box) or _is_plain_named_tuple(kind):
        return [(name, part) for part in value]
    if kind is functools.partial:
        return [(name, (value.func, *value.args, *value.keywords.values()))]
    if issubclass(kind, types.FunctionType):
        return _parts_of_function(value)
    if issubclass(kind, types.BuiltinFunctionType):
        return [] if isinstance(value.__self__, types.ModuleType) else [(name, value.__self__)]
    is_constant = (
        (kind is np.ndarray and not value.dtype.hasobject)
        or (issubclass(kind, types.ModuleType) and not state.is_own(value))
        or (issubclass(kind, type) and not state.is_own_class(value))
        or kind.__name__ in ("CPUDispatcher", "_ArrayFunctionDispatcher")
    )
    return [] if is_constant else None


def changeable_by(function: object) -> list[str]:
    """The names of the objects that it may write to. That of an unknown one is empty."""
    todo, seen, names = [("", function)], dict[int, Any](), set()
    while todo:
        name, value = todo.pop()
        if id(value) in seen:
            continue
        if (parts := _parts_of(name, value)) is None:
            names.add(name)
        else:
            seen[id(value)] = value
            todo += parts
    return sorted(names)
