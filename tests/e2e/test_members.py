"""Members in real jobs: their sums, their files, and what lies where."""

import os
import subprocess
import sys
from collections import Counter

import h5py
import numpy
import pytest
import xarray
from harness import BIN, program
from harness.known import still_open
from harness.processes import wait_until
from harness.programs import ROOT
from test_coarse_fields import alone, outcome_of, wait_for_a_new_save

ENDLESS = 10**9
TILE = "12,10,8"


def values_of(job, name):
    return [event["value"] for event in job.events.all("value") if event["name"] == name]


def names_in(members, components, points):
    """What choir begins with, by member, z, y, x and component."""
    member, k, j, i, m = numpy.ogrid[:members, :16, :20, :points, :components]
    return i + 25 * (j + 20 * (k + 16 * (m + 3 * member)))


@pytest.fixture(autouse=True)
def one_tiling(monkeypatch, tmp_path):
    monkeypatch.setenv("BELLOWS_TILE", TILE)
    monkeypatch.setenv("BELLOWS_SNAPSHOTS", str(tmp_path / "alone"))


@pytest.mark.sanitize
@pytest.mark.parametrize("nodes, skew", [(1, "on"), (2, "off"), (3, "on"), (5, "on")])
def test_the_digest_and_the_files_are_those_of_one_process(job, tmp_path, monkeypatch, nodes, skew):
    command = program("choir", 5, 4)
    expected = alone(command)
    monkeypatch.setenv("BELLOWS_SKEW", skew)
    job.run(nodes, command, threads=2, tile=TILE, save_every=7)
    assert outcome_of(job) == expected
    for series in "all", "last":
        (ours,) = (job.path / "snapshots" / series).glob("*.h5")
        assert ours.read_bytes() == (tmp_path / "alone" / series / ours.name).read_bytes()


def test_members_pass_check_mode(monkeypatch):
    plain = alone(program("choir", 3, 1))
    monkeypatch.setenv("BELLOWS_CHECK", "1")
    assert alone(program("choir", 3, 1)) == plain


def test_sums_and_series_last_through_a_grow_a_crash_a_release_and_an_amendment(job, monkeypatch):
    """Two supersteps in three are rounds of a sum."""
    monkeypatch.setenv("BELLOWS_SKEW", "on")
    job.start(["a", "b"], program("choir", 6, ENDLESS), tile=TILE, save_every=7)
    job.events.wait("saved")
    for name in "cde":
        job.node(name, threads=2)
    job.wait_steady(5)
    wait_for_a_new_save(job)
    job.nodes[job.status()["coordinator"]].kill()
    job.events.wait("rollback")
    job.wait_steady(4)
    job.release(any=2)
    job.command("suspend")
    iterations = job.status()["checkpoint_step"] // 26 + 3
    command = program("choir", 6, iterations)
    job.command("amend", "--", *command)
    job.run(3)
    lines, digest = outcome_of(job)
    assert (lines, digest) == alone(command) and len(lines) == iterations
    assert [f"energy = {value:f}" for value in values_of(job, "energy")] == lines
    assert not job.events.all("sick")


def test_an_export_has_every_member_or_one(job, tmp_path):
    job.run(3, program("choir", 4, 2), tile=TILE)
    job.digest()
    job.command("export", tmp_path / "all.h5")
    job.command("export", tmp_path / "one.h5", member=2)
    assert "choose from 0 to 3" in job.refused("export", tmp_path / "none.h5", member=4)
    with h5py.File(tmp_path / "all.h5") as every, h5py.File(tmp_path / "one.h5") as one:
        assert numpy.array_equal(every["wind"], names_in(4, 3, 25))
        assert numpy.array_equal(every["pairs"], names_in(4, 2, 24))
        assert numpy.array_equal(every["planes"], numpy.moveaxis(names_in(4, 2, 24), -1, 0))
        u = every["u"][...]
        assert numpy.array_equal(every["past"][1], u)
        assert numpy.array_equal(every["total"], [u[0] + u[1] + u[2] + u[3]] * 4)
        assert list(every["per_tile/notes/values"]) == sorted([0, 1, 2, 3] * 8)
        for name in "u", "wind", "pairs":
            assert numpy.array_equal(one[name], every[name][2])
        for name in "planes", "past":
            assert numpy.array_equal(one[name], every[name][:, 2])
        assert list(one["per_tile/notes/values"]) == [2] * 8
        assert list(one["per_tile/notes/offsets"]) == list(range(9))
        assert one.attrs["member"] == 2


def test_xarray_shows_places_units_and_components(job, tmp_path):
    job.run(2, program("choir", 3, 1), tile=TILE)
    job.digest()
    job.command("export", tmp_path / "all.h5")
    (last,) = (job.path / "snapshots" / "last").glob("*.h5")
    with xarray.open_dataset(tmp_path / "all.h5") as every, xarray.open_dataset(last) as part:
        assert every.u.dims == ("member", "z", "y", "x") and every.u.units == "Pa"
        assert every.past.dims == ("past_frame", "member", "z", "y", "x")
        assert every.planes.dims == ("planes_component", "member", "z", "y", "x")
        assert list(every.x[:2]) == [1000, 1010] and every.x.units == "m"
        assert list(every.wind_component) == ["east", "north", "<up>"]
        cell = every.wind.sel(member=1, wind_component="north", x_staggered=1015, y=20, z=0.5)
        assert cell == names_in(3, 3, 25)[1, 1, 3, 2, 1]
        assert list(part.z) == [1, 2.5, 4] and part.x[0] == 1030
        for name in "u", "wind":
            places = {axis: part[axis] for axis in part[name].dims}
            assert numpy.array_equal(part[name], every[name].sel(member=2).sel(places))
    index = (tmp_path / "all.xdmf").read_text()
    assert '"3">0 -40 1000<' in index and '"3">0 -40 995<' in index and '"3">0.5 20 10<' in index
    assert 'Name="wind_&#60;up&#62; of member 2"' in index


def test_an_input_loads_into_every_member_or_gives_each_its_own(new_job, tmp_path):
    def loaded(members, *source):
        job = new_job()
        job.run(2, program("choir", members, 0, *source), tile=TILE)
        job.digest()
        job.command("export", job.folder / "out.h5")
        with h5py.File(job.folder / "out.h5") as file:
            return job.folder / "out.h5", file["u"][...]

    first, u = loaded(3)
    assert not numpy.array_equal(u[0], u[1])
    assert numpy.array_equal(loaded(3, first)[1], u)
    assert numpy.array_equal(loaded(2, first, 1)[1], [u[1]] * 2)
    with h5py.File(tmp_path / "plain.h5", "w") as file:
        file["u"] = u[2]
    assert numpy.array_equal(loaded(2, tmp_path / "plain.h5")[1], [u[2]] * 2)
    for source, why in ((first,), "has 3 members"), ((first, 3), "no member 3"):
        assert why in new_job().refused("create", "--", *program("choir", 2, 0, *source), nodes=1)


def test_an_amendment_cannot_change_the_members(job):
    job.run(1, program("choir", 2, 1), tile=TILE)
    job.digest()
    assert "3 members of" in job.refused("amend", "--", *program("choir", 3, 2))


def test_a_resize_moves_whole_members(job):
    """A node may be measured as slower, and then gives up a few tiles more."""

    def split_members():
        owners = job.layout()["owners"]
        assert len(owners) == 8 * 16
        return [Counter(owners[at : at + 16]) for at in range(0, len(owners), 16)]

    command = program("ensemble", 8, 256, ENDLESS)
    job.run(2, command, tile="64", no_balancing=True)
    job.events.wait("step")
    assert all(len(owners) == 1 for owners in split_members())
    job.add(2)
    job.wait_steady(4)
    assert sum(max(owners.values()) for owners in split_members()) >= 96


@pytest.mark.parametrize("language", ["c", "fortran", "python", "numba"])
def test_every_language_has_members_labels_and_series(job, tmp_path, monkeypatch, language):
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    script = sys.executable, str(ROOT / "tests/programs/trio.py")
    scripts = {"python": script, "numba": (*script, "compiled")}
    job.run(2, scripts.get(language, program(f"trio-{language}")), tile="8")
    job.digest()
    series = job.status()["series"]
    assert {name: one["value"] for name, one in series.items()} == {
        "all": 6 * 496,
        "cell": 10,
        "second": 2 * 496,
    }
    job.command("export", tmp_path / "all.h5")
    (second,) = job.path.glob("snapshots/*.h5")
    with xarray.open_dataset(tmp_path / "all.h5") as every, xarray.open_dataset(second) as one:
        assert numpy.array_equal(every.u, [6 * numpy.arange(32)] * 3)
        assert numpy.array_equal(one.u, 2 * numpy.arange(32))
        assert (every.u.units, every.x.units, every.x[1]) == ("K", "km", -1.5)
        assert list(every.v_component) == ["in", "out"]


def test_python_loads_one_member_of_a_file(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    xarray.Dataset({"u": (("member", "x"), [[1.0, 2], [3, 4]])}).to_netcdf(tmp_path / "two.nc")
    (tmp_path / "load.py").write_text(
        """if True:
        import sys, bellows
        program = bellows.Program([2])
        u = program.field("u")
        program.load(u, "two.nc", "u", member=1 if sys.argv[1:] else None)
        program.phase(reads=u)(lambda tile: None)
        program.run(lambda loop: loop.emit(str(loop.read(u, 1))) or False)
        """
    )
    refused, chosen = (
        subprocess.run(
            [sys.executable, "load.py", *more], cwd=tmp_path, capture_output=True, text=True
        )
        for more in ([], ["second"])
    )
    assert "it has 2 members; say which" in refused.stderr
    assert chosen.stdout.startswith("4.0\n"), chosen.stderr


def test_the_example_of_an_ensemble_spreads_its_smoke(tmp_path):
    printed = subprocess.check_output(program("ensemble"), env=os.environ, text=True).splitlines()
    smoky = [int(line.split()[7]) for line in printed[:-1]]
    assert smoky[0] == 0 and 0 < smoky[-1] < 8
    with xarray.open_dataset(min((tmp_path / "alone").glob("*.h5"))) as first:
        assert float(first["mean"].sum()) == pytest.approx(40)


@pytest.mark.long
@pytest.mark.parametrize("kind, period, whole", [("members", 11, (0, 1)), ("ghosts", 2, (0,))])
def test_no_export_shows_a_field_that_is_partly_summed(new_job, kind, period, whole):
    """Nothing can choose where a suspension falls, so jobs are made until one is in mid-sum."""
    step = 0
    while step % period in whole:
        job = new_job()
        job.run(1, program("adder", kind), tile="8")
        job.events.wait("step")
        job.command("suspend")
        job.runner.wait()
        step = job.status()["checkpoint_step"]
    out = job.folder / "out.h5"
    refusal = job.refused("export", out, anywhere=True)
    assert f"step {step}, where 'total' is only partly summed" in refusal and not out.exists()
    assert f"wrote step {step}" in job.command("export", out, anywhere=True, fields="other")


@pytest.mark.long
def test_a_running_job_is_asked_again_if_it_was_in_mid_sum(job):
    job.run(1, program("adder", "ghosts"), tile="8")
    job.events.wait("step")
    for _ in range(2):
        step = job.status()["step"]
        job.command("export", job.folder / "out.h5", anywhere=True)
        with h5py.File(job.folder / "out.h5") as file:
            assert file.attrs["step"] >= step and set(file["total"]) == {3}


@still_open("a-slow-member-holds-a-leaver.md")
def test_a_member_that_becomes_slow_holds_no_leaver(new_job):
    def slow_steps_before_a_release(job, save_every):
        def slow_steps():
            return sum(node.stderr.count("slow\n") for node in job.nodes.values())

        job.start("abc", program("laggard", 3), tile="16,16", save_every=save_every)
        wait_until(slow_steps, "a slow superstep")
        quick = {name for name, node in job.nodes.items() if "slow\n" not in node.stderr}
        job.release(min(quick - {job.status()["coordinator"]}), wait=False)
        wait_until(lambda: job.events.all("released") or slow_steps() > 40, "the release")
        return slow_steps()

    # Nothing is held if a stretch happens to end soon after the member has become slow.
    for save_every in 990, 970, 950, 930, 910, 890, 5000:
        if slow_steps_before_a_release(new_job(), save_every) > 40:
            pytest.fail("the leaver waited for over 40 slow supersteps")
