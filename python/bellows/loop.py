"""What the body of the time loop is given."""

import ctypes
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from bellows import native
from bellows.handles import Box, Field, Phase, Reduction, TileList
from bellows.turns import Turn
from bellows.values import Globals, array_at, unmasked


class Loop:
    """It is valid for one iteration."""

    __slots__ = ("_address", "_dimensions", "_globals_type", "_check_state", "_turn")

    def __init__(
        self,
        address: int,
        dimensions: int,
        globals_type: np.dtype[Any],
        check_state: Callable[[], None],
        turn: Turn,
    ) -> None:
        self._address = address
        self._dimensions = dimensions
        self._globals_type = globals_type
        self._check_state = check_state
        self._turn = turn

    @property
    def step(self) -> int:
        """How many supersteps are done."""
        return int(native.step(self._address))

    @property
    def iteration(self) -> int:
        """How many iterations came before this one."""
        return int(native.iteration(self._address))

    @property
    def globals(self) -> Globals:
        return Globals(array_at(native.globals_of(self._address), (), self._globals_type, True))

    def run(self, phase: Phase, frame: int | None = None) -> "Loop":
        """Runs one superstep. A phase that stores or loads frames needs a frame's number."""
        if not isinstance(phase, Phase):
            raise TypeError(f"{phase!r} is no phase")
        self._check_state()
        if frame is None:
            self._turn.stand_aside(native.run_phase, self._address, phase.id)
        else:
            self._turn.stand_aside(native.run_on_frame, self._address, phase.id, frame)
        native.check()
        return self

    def result(self, reduction: Reduction, *, member: int | None = None) -> Any:
        """A number, or for a reduction with a size an array."""
        self._choose(member)
        fetch = native.result_integer if reduction.is_integer else native.result
        values = [fetch(self._address, reduction.id, nth) for nth in range(reduction.size or 1)]
        native.check()
        return values[0] if reduction.size is None else np.array(values)

    def read(
        self, field: Field, *cell: int, component: int = 0, member: int | None = None
    ) -> float:
        """One value of one cell: an int, if the field holds those. It takes a superstep."""
        self._check_state()
        self._choose(member)
        fetch = native.cell if field.dtype.kind == "f" else native.cell_integer
        place = *self._triple(cell), component
        value: float = self._turn.stand_aside(fetch, self._address, field.id, *place)
        native.check()
        return value

    def emit(self, line: str) -> None:
        native.emit(self._address, line.encode())
        native.check()

    def record(self, name: str, value: float) -> None:
        """Adds a value to the series of that name, once however often this is run."""
        if np.iscomplexobj(unmasked(value, name)):
            raise TypeError(f"the series '{name}' cannot hold a complex number")
        native.record(self._address, native.label(name), value)
        native.check()

    def append(self, name: native.FileName) -> str:
        """The path of a new, private file, to be written in any way and closed before the iteration
        ends. Its bytes are then added to JOB/files/NAME, once however often this is run."""
        return native.draft(native.append_file, self._address, name)

    def replace(self, name: native.FileName) -> str:
        """Likewise, but they take that file's place."""
        return native.draft(native.replace_file, self._address, name)

    def snapshot(
        self,
        *fields: Field | TileList,
        series: str = "",
        box: Box | None = None,
        every: Sequence[int] | None = None,
        time: float | None = None,
        member: int | None = None,
    ) -> None:
        self._choose(member)
        options = native.SnapshotOptions(series.encode())
        if box is not None:
            ends = self._triple(box.lower), self._triple(box.upper, 1)
            options.box = ctypes.pointer(native.Box(*ends))
        if every is not None:
            options.every = self._triple(every)
        if time is not None:
            options.time = ctypes.pointer(ctypes.c_double(time))
        ids = (native.Handle * len(fields))(*(field.id for field in fields))
        native.snapshot(self._address, len(ids), ids, ctypes.byref(options))
        native.check()

    def allow_export(self) -> None:
        native.allow_export(self._address)
        native.check()

    def _choose(self, member: int | None) -> None:
        if member is not None and not 0 <= member < 2**63:
            raise IndexError(f"members count from 0, and there is no member {member}")
        native.choose_member(self._address, native.ALL_MEMBERS if member is None else member)

    def _triple(self, values: Sequence[int], rest: int = 0) -> tuple[int, ...]:
        return native.triple(values, self._dimensions, rest)
