"""Declares a program, and runs it."""

import ctypes
import operator
import os
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, TypeVar

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from bellows import buffers, calls, fence, launch, maps, native, pyplot, read_only, records, state
from bellows.handles import Box, Edge, Field, Halo, Phase, Reduction, TileList, box_of
from bellows.loop import Loop
from bellows.modes import Modes
from bellows.tile import Halos, Tile
from bellows.turns import Turns
from bellows.values import Globals, array_at, record_of

T = TypeVar("T")
Kernel = Callable[[Tile], None]
EdgeFunction = Callable[[Tile, Box, Edge], None]
Data = Field | TileList
Some = Data | Iterable[Data]


def _all_of(given: Any, kind: Any) -> list[Any]:
    items = list(given) if isinstance(given, Iterable) else [given]
    for item in items:
        if not isinstance(item, kind):
            raise TypeError(f"a phase cannot use {item!r} in this way")
    return items


def _type_code(dtype: np.dtype[Any]) -> int:
    if dtype not in native.TYPES:
        raise TypeError(f"{dtype} is none of {', '.join(map(str, native.TYPES))}")
    return native.TYPES[dtype]


class Program:
    """`shape` is in NumPy's order, so x comes last. `globals` gives their names and first values.

    docs/api.md says what each call means, and docs/python.md how it is spelt here.
    """

    __slots__ = (
        "_address",
        "_dimensions",
        "_globals_type",
        "_final_globals",
        "_functions",
        "_callbacks",
        "_to_compile",
        "_modes",
        "_watch",
        "_turns",
    )
    _modes: Modes
    _watch: state.Watch
    _turns: Turns

    def __init__(
        self,
        shape: Sequence[int],
        *,
        periodic: Sequence[bool] | None = None,
        globals: Mapping[str, ArrayLike] | None = None,
    ) -> None:
        if not 1 <= len(shape) <= 3:
            raise ValueError(f"a grid has one to three axes, and not {len(shape)}")
        self._dimensions = len(shape)
        self._functions: list[Callable[..., Any]] = []
        self._callbacks: list[Any] = []  # ctypes frees one that nothing refers to.
        self._to_compile: list[Callable[[], None]] = []
        wraps = (ctypes.c_bool * 3)(*map(bool, self._triple(periodic)))
        self._address = native.create(len(shape), native.Triple(*self._triple(shape)), wraps)
        first = record_of(globals or {})
        self._globals_type = first.dtype
        self._final_globals: np.ndarray[Any, Any] | None = None
        if first.nbytes > 0:
            room = native.add_globals(self._program, first.nbytes)
            array_at(room, (), first.dtype, True)[...] = first

    def members(self, count: int) -> None:
        """So many copies of the grid, with no halo between them. Call it before load()."""
        native.members(self._program, int(np.int64(operator.index(count))))

    def coordinates(
        self,
        spacing: Sequence[float] | None = None,
        origin: Sequence[float] | None = None,
        units: str = "",
    ) -> None:
        """For exports and snapshots: cell i lies at origin + i * spacing."""
        steps, first = (
            None if one is None else (ctypes.c_double * 3)(*native.triple(one, self._dimensions))
            for one in (spacing, origin)
        )
        native.coordinates(self._program, steps, first, native.label(units))

    def field(
        self,
        name: str,
        dtype: DTypeLike = np.float64,
        *,
        outside: float = 0,
        width: int | None = None,
        staggered: Sequence[bool] | None = None,
        margin: int | Halo | None = None,
        units: str = "",
        components: Sequence[str] = (),
    ) -> Field:
        """With a `width`, its arrays have one more axis, which comes last. A `margin` fixes the
        ghost cells around its whole array: see Tile.read_whole()."""
        kind = np.dtype(dtype)
        options = self._options(width, staggered)
        if margin is not None:
            options.margin = ctypes.pointer(self._halo(margin))
        if kind.kind == "f":
            options.outside = outside
        else:
            options.integer_outside = outside
        id = native.add_field(self._program, name.encode(), _type_code(kind), ctypes.byref(options))
        self._label(id, units, components)
        return Field(id, name, kind, width, margin is not None)

    def frames(
        self,
        name: str,
        count: int,
        dtype: DTypeLike = np.float64,
        *,
        width: int | None = None,
        staggered: Sequence[bool] | None = None,
        units: str = "",
        components: Sequence[str] = (),
    ) -> Field:
        """A kernel reads or writes the one that the loop has named for its superstep."""
        kind = np.dtype(dtype)
        options = ctypes.byref(self._options(width, staggered))
        id = native.add_frames(self._program, name.encode(), _type_code(kind), count, options)
        self._label(id, units, components)
        return Field(id, name, kind, width, False)

    def tile_list(self, name: str, dtype: DTypeLike = np.float64) -> TileList:
        """`dtype` may be a record, with no objects and no padding."""
        kind = np.dtype(dtype)
        if kind.fields is None:
            code, width = _type_code(kind), 1
        elif kind.hasobject or kind.itemsize != sum(
            one[0].itemsize for one in kind.fields.values()
        ):
            raise TypeError(f"the items of '{name}' have objects or padding")
        else:
            code, width = _type_code(np.dtype(np.uint8)), kind.itemsize
        id = native.add_list(self._program, name.encode(), code, width)
        if kind.fields is not None:
            records.describe(native.make_record(self._program, id), kind)
        return TileList(id, name, kind)

    def sum(self, name: str = "", dtype: DTypeLike = float, size: int | None = None) -> Reduction:
        return self._reduction(0, name, dtype, size)

    def min(self, name: str = "", dtype: DTypeLike = float, size: int | None = None) -> Reduction:
        return self._reduction(1, name, dtype, size)

    def max(self, name: str = "", dtype: DTypeLike = float, size: int | None = None) -> Reduction:
        return self._reduction(2, name, dtype, size)

    def per_member(self, reduction: Reduction) -> Reduction:
        """Keeps each member's own result of it too."""
        native.per_member(self._program, _all_of([reduction], Reduction)[0].id)
        return reduction

    def sum_over_members(self, field: Field) -> Phase:
        """A phase that leaves the sum of all members' values of the field in each of them."""
        id = native.sum_over_members(self._program, _all_of([field], Field)[0].id)
        return Phase(id, f"(sum {field.name} over members)")

    def mirror(self, field: Field, edges: Edge = Edge.ALL, signs: int | Sequence[int] = ()) -> None:
        values = np.array(signs, np.intc, ndmin=1)
        native.mirror(self._program, field.id, edges, len(values), values.ctypes.data)

    def extend(self, field: Field, edges: Edge = Edge.ALL) -> None:
        native.extend(self._program, field.id, edges)

    def edge(self, field: Field, edges: Edge = Edge.ALL) -> Callable[[EdgeFunction], EdgeFunction]:
        """Decorates a function of the tile, the box of ghost cells to fill, and their edge."""

        def declare(function: EdgeFunction) -> EdgeFunction:
            def call(tile: int, ghosts: Any, edge: int, _: None) -> None:
                box = box_of(ghosts.contents, self._dimensions)
                self._serve(tile, None, function, box, Edge(edge))

            callback = self._keep(function, native.EdgeFunction(call))
            native.edge(self._program, field.id, edges, callback, None)
            return function

        return declare

    def tiles(
        self,
        *,
        least: Sequence[int] | None = None,
        most: Sequence[int] | None = None,
        multiple_of: Sequence[int] | None = None,
    ) -> None:
        limits = (native.Triple(*self._triple(one)) for one in (least, most, multiple_of))
        native.limit_tiles(self._program, *limits)

    def load(
        self,
        field: Field,
        path: str | os.PathLike[str],
        dataset: str,
        *,
        units: str = "",
        missing: float | None = None,
        member: int | None = None,
    ) -> None:
        """Fills a field from HDF5 or NetCDF."""
        fill = None if missing is None else ctypes.byref(ctypes.c_double(missing))
        names = os.fsencode(path), dataset.encode(), units.encode()
        chosen = None if member is None else ctypes.byref(ctypes.c_int64(member))
        native.load(self._program, field.id, *names, fill, chosen)

    def start(self, kernel: Kernel) -> Kernel:
        """Decorates a kernel that sets up a tile."""
        native.add_start(self._program, *self._callback(kernel, {}))
        return kernel

    def phase(
        self,
        name: str = "",
        *,
        reads: Some | Mapping[Field, int | Halo] | Mapping[Data, int | Halo] = (),
        writes: Some = (),
        overwrites: Some = (),
        updates: Some = (),
        stores: Some = (),
        loads: Some = (),
        swaps: Iterable[tuple[Field, Field]] = (),
        discards: Field | Iterable[Field] = (),
        reduces: Reduction | Iterable[Reduction] = (),
        appends: TileList | Iterable[TileList] = (),
        any_box: bool = False,
    ) -> Callable[[Kernel], Phase]:
        """Decorates a kernel, and gives the phase. `reads` may map each field to its halo."""
        if not isinstance(name, str):
            raise TypeError("@program.phase needs brackets, with the fields that it uses")

        def declare(kernel: Kernel) -> Phase:
            depths: Mapping[Any, int | Halo] = reads if isinstance(reads, Mapping) else {}
            c_halos = {field: self._halo(depths.get(field, 0)) for field in _all_of(reads, Data)}
            axes = slice(self._dimensions - 1, None, -1)
            halos = {field: (halo.below[axes], halo.above[axes]) for field, halo in c_halos.items()}
            label = name or kernel.__name__
            program = self._program
            id = native.add_phase(program, label.encode(), *self._callback(kernel, halos))
            for field, halo in c_halos.items():
                native.reads(program, id, field.id, halo)
            for access, fields in (
                (native.UPDATES, updates),
                (native.WRITES, writes),
                (native.OVERWRITES, overwrites),
                (native.READS, loads),
                (native.WRITES, stores),
            ):
                for field in _all_of(fields, Data):
                    native.uses(program, id, access, field.id)
            for first, second in _all_of(swaps, tuple):
                native.swaps(program, id, first.id, second.id)
            for field in _all_of(discards, Field):
                native.discards(program, id, field.id)
            for reduction in _all_of(reduces, Reduction):
                native.reduces(program, id, reduction.id)
            for items in _all_of(appends, TileList):
                native.appends(program, id, items.id)
            if any_box:
                native.any_box(program, id)
            return Phase(id, label)

        return declare

    def expect_steps(self, steps: int) -> None:
        native.expect_steps(self._program, steps)

    def stop_after(self, steps: int) -> None:
        native.stop_after(self._program, steps)

    def run(self, body: Callable[[Loop], bool]) -> None:
        """Calls `body` for as long as it returns true: as a node, or alone if `bellows` did not
        start the script. A failure raises SystemExit. In a job it returns only once, in a new
        process that is started when the job has finished."""
        program, self._address = self._program, None
        for stream in (sys.stdout, sys.stderr):
            stream.flush()
        launch.refuse_other_thread()
        fence.put_up()
        calls.import_rest_of_numpy()
        # No sooner, since Numba copies the values of variables into the code.
        for compile_kernel in self._to_compile:
            compile_kernel()
        self._modes = Modes()
        native.return_on_failure(program)
        native.keep_with_loop(program, calls.thread_state_key())
        callback = native.Body(lambda loop, _: calls.serve_body(lambda: self._iterate(body, loop)))
        no_pyplot = pyplot.refused_within(Program._serve.__code__)
        with calls.sources_in_memory(), read_only.enforced(), maps.followed(), no_pyplot:
            self._turns = Turns([*self._functions, body])
            self._watch = state.Watch(state.roots_of([*self._functions, body]))
            try:
                if self._watch.compiled:
                    from bellows import compiled

                    compiled.prepare(self._watch.compiled)
                if launch.IS_FOR_JOB:
                    buffers.drop_all()
                status = native.run(program, callback, None)
            finally:
                self._watch.release()
                fence.adopt_variables()
        if status != 0:
            sys.exit(status)
        launch.forget_job()
        self._final_globals = np.zeros((), self._globals_type)
        if self._final_globals.nbytes > 0:
            last = array_at(native.final_globals(), (), self._globals_type, False)
            self._final_globals[...] = last

    @property
    def final_globals(self) -> Globals:
        """As the loop has left them."""
        if self._final_globals is None:
            raise RuntimeError("there are no final globals until run() has returned")
        return Globals(self._final_globals)

    @property
    def _program(self) -> int:
        if self._address is None:
            raise RuntimeError("the program has begun to run, so nothing more can be declared")
        return int(self._address)

    def _triple(self, values: Sequence[int] | None) -> tuple[int, ...]:
        return (0, 0, 0) if values is None else native.triple(values, self._dimensions)

    def _options(self, width: int | None, staggered: Sequence[bool] | None) -> native.FieldOptions:
        if width is not None and width < 1:
            raise ValueError(f"a width is at least 1, and not {width}")
        return native.FieldOptions(staggered=self._triple(staggered), width=width or 0)

    def _label(self, id: int, units: str, components: Sequence[str]) -> None:
        native.set_units(self._program, id, native.label(units))
        for component in components:
            native.name_component(self._program, id, native.label(component))

    def _halo(self, given: int | Halo) -> native.Halo:
        halo = given if isinstance(given, Halo) else Halo(operator.index(given))
        everywhere = (halo.depth,) * self._dimensions
        sides = (everywhere if side is None else side for side in (halo.below, halo.above))
        return native.Halo(*map(self._triple, sides), halo.corners)

    def _reduction(self, combine: int, name: str, dtype: DTypeLike, size: int | None) -> Reduction:
        kind = np.dtype(dtype)
        count = 1 if size is None else size
        id = native.add_reduction(self._program, name.encode(), combine, _type_code(kind), count)
        return Reduction(id, kind.kind == "i", size)

    def _keep(self, function: Callable[..., Any], callback: T) -> T:
        self._functions.append(function)
        self._callbacks.append(callback)
        return callback

    def _callback(self, kernel: Kernel, halos: Halos) -> tuple[Any, int | None]:
        """A bellows_kernel, and the address that it is to be called with."""
        if not state.is_compiled(kernel):
            call = native.Kernel(lambda tile, _: self._serve(tile, halos, kernel))
            return self._keep(kernel, call), None
        from bellows.compiled_tile import CompiledKernel, TileType

        # Compiled code tells neither what it has raised nor where, so the interpreter repeats it.
        def repeat(tile: Tile) -> None:
            getattr(kernel, "py_func")(tile)
            raise RuntimeError(f"{kernel.__name__} has raised an exception, but only when compiled")

        after_failure, _ = self._callback(repeat, halos)
        tile_type = TileType(self._dimensions, self._globals_type, halos)
        compiled = self._keep(kernel, CompiledKernel(kernel, tile_type, after_failure))
        self._to_compile.append(compiled.compile)
        return compiled.callback()

    def _serve(
        self, address: int, halos: Halos | None, kernel: Callable[..., None], *rest: Any
    ) -> None:
        def call() -> None:
            calls.keep_thread_state()
            self._modes.adopt()
            self._watch.enter_thread()
            of_loop = maps.swap_positions({})
            try:
                with self._turns.of(kernel):
                    kernel(Tile(address, self._dimensions, self._globals_type, halos), *rest)
                    self._watch.check()
            finally:
                maps.swap_positions(of_loop)

        calls.serve(call)

    def _iterate(self, body: Callable[[Loop], bool], address: int) -> bool:
        def check_state() -> None:
            self._watch.check(is_loop=True)

        self._modes.adopt()
        self._watch.enter_thread()
        maps.swap_positions({})
        with self._turns.of(body) as turn:
            goes_on = body(Loop(address, self._dimensions, self._globals_type, check_state, turn))
            if goes_on is None:
                raise TypeError("the loop's body must return whether to go on")
            check_state()
        return bool(goes_on)
