"""Values keep their meaning on the way between NumPy and the runtime."""

import os
import subprocess
import sys
import textwrap

import h5py
import numpy as np
import pytest
from harness import BIN

HEAD = """
import bellows, numpy as np
program = bellows.Program((16, 32), globals={"level": 0.0})
plain = program.field("plain")
"""


@pytest.fixture
def run(tmp_path):
    def run_script(text):
        script = tmp_path / "model.py"
        script.write_text(HEAD + textwrap.dedent(text) + "program.run(iterate)\n")
        env = {**os.environ, "PYTHONPATH": str(BIN.parent / "python"), "BELLOWS_TILE": "8,8"}
        env["BELLOWS_SNAPSHOTS"] = str(tmp_path)
        return subprocess.run(
            [sys.executable, script], env=env, cwd=tmp_path, capture_output=True, text=True
        )

    return run_script


def first_line(result):
    assert result.returncode == 0, result.stderr
    return result.stdout.splitlines()[0]


def test_a_masked_value_adds_nothing_to_a_reduction(run):
    script = """
        least = program.min("least")
        listed, rows = program.min("listed", int, 2), program.min("rows", size=8)
        @program.phase(reduces=(least, listed, rows))
        def measure(tile):
            y, x = tile.box.indices()
            water = np.ma.masked_less(x + 0 * y, 10)
            tile.reduce(least, water.min())
            tile.reduce(listed, [water.min(), water.count()])
            tile.reduce(rows, water[0])
        def iterate(loop):
            loop.run(measure)
            loop.emit(f"{loop.result(least)} {loop.result(listed)} {loop.result(rows)[:3]}")
            return False
        """
    assert first_line(run(script)) == "10.0 [10  0] [16. 17. 10.]"


@pytest.mark.parametrize(
    "in_kernel, in_loop",
    [
        ("tile.replace(kept, np.ma.masked_less([1, 2], 2))", "pass"),
        ("tile.append(kept, np.ma.masked)", "pass"),
        ("pass", "loop.globals.level = np.ma.masked"),
    ],
)
def test_what_has_no_mask_refuses_a_masked_value(run, in_kernel, in_loop):
    script = f"""
        kept = program.tile_list("kept")
        @program.phase({"appends=kept, any_box=True" if "append" in in_kernel else "updates=kept"})
        def note(tile):
            {in_kernel}
        def iterate(loop):
            loop.run(note)
            {in_loop}
            return False
        """
    result = run(script)
    assert result.returncode != 0 and "cannot hold a masked value" in result.stderr


def test_an_edge_function_reads_with_the_halo_of_each_phase(run):
    script = """
        u, v = program.field("u"), program.field("v")
        @program.start
        def start(tile):
            y, x = tile.box.indices()
            tile.write(u)[...] = 1 + x + 100 * y
        @program.edge(u, bellows.Edge.LOW_X)
        def outflow(tile, ghosts, edge):
            tile.write(u, ghosts)[...] = tile.read(u)[:, [ghosts.shape[1]]]
        def shift_by(depth):
            @program.phase(f"by{depth}", reads={u: bellows.Halo(below=(0, depth))}, writes=v)
            def shift(tile):
                tile.write(v)[...] = tile.read(u)[:, :-depth]
            return shift
        shifts = shift_by(1), shift_by(3)
        def iterate(loop):
            loop.emit(str([loop.run(shift).read(v, 9, 0) for shift in shifts]))
            return False
        """
    assert first_line(run(script)) == "[901.0, 901.0]"


def test_the_loop_reads_integers_exactly(run):
    script = """
        keys = program.field("keys", np.int64)
        program.start(lambda tile: tile.write(keys).fill(-(2**53) - 1))
        idle = program.phase("idle", reads=keys)(lambda tile: None)
        def iterate(loop):
            loop.emit("%d" % loop.run(idle).read(keys, 3, 20))
            return False
        """
    assert first_line(run(script)) == str(-(2**53) - 1)


def test_a_snapshot_has_the_members_of_records_and_a_width_of_one(run, tmp_path):
    members = [("id", "i2"), ("at", "f4", (2, 3)), ("wave", [("z", "c16"), ("n", "u8")])]
    item = (7, [[1, 2, 3], [4, 5, 6]], (1j, 2**63))
    script = f"""
        ions, f = program.tile_list("ions", {members}), program.field("f", width=1)
        program.start(lambda tile: tile.replace(ions, [{item}]))
        idle = program.phase("idle")(lambda tile: None)
        def iterate(loop):
            loop.run(idle).snapshot(ions, f, plain)
            return False
        """
    first_line(run(script))
    with h5py.File(next(tmp_path.glob("*.h5"))) as file:
        assert (file["f"].shape, file["plain"].shape) == ((16, 32, 1), (16, 32))
        values = file["per_tile/ions/values"][...]
    assert values.dtype == members and values.tobytes() == np.array(8 * [item], members).tobytes()


def test_a_record_may_have_a_member_of_no_length(run, tmp_path):
    script = """
        ions = program.tile_list("ions", [("id", "i8"), ("tracers", "f8", (0,))])
        program.start(lambda tile: tile.replace(ions, [(7, [])]))
        idle = program.phase("idle")(lambda tile: None)
        def iterate(loop):
            loop.run(idle).snapshot(ions)
            return False
        """
    first_line(run(script))
    with h5py.File(next(tmp_path.glob("*.h5"))) as file:
        assert file["per_tile/ions/values"]["id"].tolist() == [7] * 8


def test_a_job_that_knows_no_members_and_no_width_of_one_is_amended(job, tmp_path, monkeypatch):
    """It is declared as the module did up to format 3."""
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    script = """
        import sys
        kind, steps = np.dtype([("id", "i8"), ("x", "f8")]), int(sys.argv[1])
        f = program.field("f", width=None if steps == 2 else 1)
        if steps == 2:
            id = bellows.native.add_list(program._program, b"ions", 4, kind.itemsize)
            ions = bellows.TileList(id, "ions", kind)
        else:
            ions = program.tile_list("ions", kind)
        @program.phase(updates=(f, ions))
        def grow(tile):
            tile.write(f)[...] += tile.read(ions)["x"].sum()
            tile.replace(ions, [*tile.read(ions).tolist(), (tile.step, 0.5)])
        def iterate(loop):
            if loop.run(grow).step < steps:
                return True
            if steps > 2:
                loop.emit(str(loop.read(f, 0, 0)))
            return False
        program.run(iterate)
        """
    (tmp_path / "model.py").write_text(HEAD + textwrap.dedent(script))
    command = sys.executable, str(tmp_path / "model.py")
    assert job.run(1, [*command, "2"]).wait() == 0, job.runner.stderr
    job.command("amend", "--", *command, "4")
    assert job.run(2).wait() == 0, job.runner.stderr
    assert '"3.0"' in job.command("events")


@pytest.mark.parametrize(
    "statement, complaint",
    [
        ("pass", None),
        ("mesh.sizes.append(1)", "mesh.sizes"),
        ("mesh.finer.sizes = [5]", "mesh.finer.sizes"),
        ("mesh.weights[0] = 5", "read-only"),
        ("mesh.finer.finer", "mesh.finer.finer"),
    ],
)
def test_a_cached_property_may_be_filled_in_main_and_not_changed(run, statement, complaint):
    script = f"""
        from functools import cached_property
        class Mesh:
            sizes = cached_property(lambda self: [2, 3])
            weights = cached_property(lambda self: np.array(self.sizes))
            finer = cached_property(lambda self: Mesh())
        mesh = Mesh()
        mesh.weights, mesh.finer.weights
        @program.phase(writes=plain)
        def fill(tile):
            tile.write(plain).fill(mesh.finer.weights.sum())
        def iterate(loop):
            {statement}
            loop.emit(str(loop.run(fill).read(plain, 0, 0) * mesh.sizes[0]))
            return False
        """
    result = run(script)
    if complaint:
        assert result.returncode != 0 and complaint in result.stderr
    else:
        assert first_line(result) == "10.0"


def test_the_loop_may_use_each_of_numpys_writers(job, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    monkeypatch.chdir(tmp_path)
    script = """
        idle = program.phase("idle")(lambda tile: None)
        def iterate(loop):
            step = [loop.run(idle).step]
            np.save(loop.replace("a.npy"), step), np.savetxt(loop.replace("c.txt"), step)
            np.savez_compressed(loop.replace("b.npz"), step=step)
            return loop.step < 3
        program.run(iterate)
        """
    (tmp_path / "model.py").write_text(HEAD + textwrap.dedent(script))
    assert job.run(2, [sys.executable, "model.py"]).wait() == 0, job.runner.stderr
    monkeypatch.chdir(job.path / "files")
    assert np.load("a.npy") == np.load("b.npz")["step"] == np.loadtxt("c.txt") == 3


def test_each_thread_has_a_decimal_context_of_its_own(run):
    script = """
        import decimal
        from concurrent.futures import ThreadPoolExecutor
        decimal.getcontext().prec = 7
        def precision_in_a_thread(modes=bellows.modes.Modes()):
            modes.adopt()
            decimal.getcontext().prec += 2
            return decimal.getcontext().prec
        print([ThreadPoolExecutor().submit(precision_in_a_thread).result() for _ in range(2)])
        raise SystemExit
        """
    assert first_line(run(script)) == "[9, 9]"


def test_main_may_use_a_manager_and_set_a_thread_local(job, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    script = """
        import multiprocessing, threading
        local = threading.local()
        with multiprocessing.Manager() as manager:
            local.rate = manager.dict(rate=3.5)["rate"]
        fill = program.phase("fill", writes=plain)(lambda tile: tile.write(plain).fill(local.rate))
        def iterate(loop):
            loop.emit(str(loop.run(fill).read(plain, 0, 0) + local.rate))
            return False
        program.run(iterate)
        """
    (tmp_path / "model.py").write_text(HEAD + textwrap.dedent(script))
    assert job.run(2, [sys.executable, str(tmp_path / "model.py")]).wait() == 0, job.runner.stderr
    assert '"7.0"' in job.command("events")


@pytest.mark.parametrize("decorator", ["", "@numba.njit"])
def test_a_kernel_gets_zeros_for_scratch_each_time(run, decorator):
    script = f"""
        import numba
        @program.phase(updates=plain)
        {decorator}
        def add(tile):
            plane, row = tile.scratch((3, 4), np.float32), tile.scratch(5)
            plane[2, 3] += 2
            tile.write(plain)[0, 0] += plane.sum() + row.sum() + plane.itemsize + row.itemsize
        def iterate(loop):
            loop.emit(str(loop.run(add).run(add).read(plain, 0, 0)))
            return False
        """
    assert first_line(run(script)) == "28.0"


def with_table(run, expression):
    pytest.importorskip("pandas")
    return run(
        f"""
        import pandas
        table = pandas.DataFrame({{"a": [1.0, 2.0], "name": ["x", "y"]}})
        table["b"] = table.a * 2
        held, names = table.b, table.name.copy()
        by_name, by_both = table.set_index("name"), table.set_index(["name", "a"])
        dated = pandas.Series([1.0, 2.0], index=pandas.date_range("2020-01-01", periods=2))
        counts = pandas.DataFrame({{"n": [4, 8], "kind": pandas.Categorical(["x", "y"])}})
        counts["day"] = times = pandas.Series(dated.index)
        fill = program.phase("fill", writes=plain)(lambda tile: tile.write(plain).fill(1))
        def iterate(loop):
            loop.run(fill).emit(str({expression}))
            return False
        """
    )


@pytest.mark.parametrize(
    "expression",
    [
        "table.a.sum()",
        "table[['a', 'b']].values[0].sum() + 0 * len(table.values)",
        "table.iloc[1, 0] + table.loc[0, 'a']",
        "table.groupby('name').a.sum().sum()",
        "by_name.a['x'] + by_both.b['x', 1.0]",
        "held.mean() * names.str.len().max()",
        "dated['2020-01-02'] + dated.iloc[0]",
        "float(times.dt.dayofyear.sum())",
        "counts.n.mean() / counts.kind.nunique() * counts.day.dt.day.min()",
    ],
)
def test_a_pandas_table_may_be_read(run, expression):
    assert first_line(with_table(run, expression)) == "3.0"


@pytest.mark.parametrize(
    "change",
    [
        "table.__setitem__('c', 1)",
        "table.__setitem__('a', 0.5)",
        "table.a.__setitem__(0, 5.0)",
        "table.loc.__setitem__((0, 'a'), 5.0)",
        "table.loc.__setitem__(7, [1.0, 'z', 1.0])",
        "table.name.__setitem__(0, 'z')",
        "table.pop('b')",
        "table.rename(columns=str.upper, inplace=True)",
        "table.sort_values('a', ascending=False, inplace=True)",
        "table.attrs.update(seen=1)",
        "setattr(table, 'seen', 1)",
        "setattr(by_name.index, 'name', 'other')",
        "by_name.index.values.fill('z')",
        "held.values.fill(0)",
        "dated.index.values.fill(0)",
        "setattr(held, 'name', 'other')",
        "counts.n.__itruediv__(3)",
        "setattr(table.a, 'name', 'other')",
        "table.a.attrs.update(seen=1)",
        "setattr(dated.index, 'freq', None)",
    ],
)
def test_but_not_changed(run, change):
    result = with_table(run, change)
    assert result.returncode == 1
    assert "after run()" in result.stderr or "read-only" in result.stderr, result.stderr
