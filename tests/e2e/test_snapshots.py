"""Snapshots and exports, judged against the formula that `album` fills its cells by."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path
from xml.etree import ElementTree

import h5py
import numpy as np
import pytest
from harness import Workload, program, wait_until

SHAPE = (23, 29, 37)
Z, Y, X = np.indices(SHAPE)
CODE = X + 1000 * Y + 1_000_000 * Z
FACE = np.fromfunction(lambda z, y, x: x + 100 * z, (24, 29, 38))
SERIES = {"": np.s_[:, :, :], "slice": np.s_[11:12, :, 3:], "coarse": np.s_[::5, ::3, ::4]}


def album(every, nap_us=0):
    return Workload(f"album {{steps}} {every} {nap_us}")


def assert_whole_and_right(folder, iterations, every):
    steps = [3 * done for done in range(every, iterations + 1, every)]
    for series, cells in SERIES.items():
        files = sorted((folder / series).glob("*.h5"))
        assert [int(path.stem) for path in files] == steps
        for path, step in zip(files, steps):
            with h5py.File(path) as file:
                assert file.attrs["step"] == step
                assert np.array_equal(file["u"], CODE[cells] + step / 3)
        frames = ElementTree.parse(folder / series / "movie.xdmf").findall("Domain/Grid/Grid")
        named = [frame.find(".//Attribute/DataItem").text.split(":")[0] for frame in frames]
        assert named == [path.name for path in files]
    assert not list(folder.glob(".*")) and not list(folder.rglob("*.tmp"))


def assert_real_types(file):
    assert np.array_equal(file["flow"], np.stack([X, Y, Z], axis=-1))
    assert np.array_equal(file["wave"], X - 1j * Y)
    assert file["dust"].dtype.names == ("id", "mass", "at", "look")
    assert np.array_equal(file["dust"]["mass"], CODE / 2)
    assert np.array_equal(file["dust"]["at"], np.stack([X, Y], axis=-1))
    assert list(file["dust"][1, 2, 3]["look"]["colour"]) == [1, 2, 3]
    assert np.array_equal(file["face"], FACE)
    assert np.array_equal(file["planes"], [CODE, CODE + 1])
    assert set(file["per_tile/marks/values"]["id"]) == {7}


def solo(command, folder):
    environment = os.environ | {"BELLOWS_SNAPSHOTS": str(folder)}
    subprocess.run(command, env=environment, check=True, stdout=subprocess.DEVNULL)
    return folder


def contents(folder):
    files = (path for path in folder.rglob("*") if path.is_file())
    return {path.relative_to(folder): path.read_bytes() for path in files}


def test_a_solo_run_writes_slices_coarsenings_and_real_types(tmp_path):
    folder = solo(album(2).command(6), tmp_path / "out")
    assert_whole_and_right(folder, 6, 2)
    with h5py.File(folder / "start" / f"{0:012}.h5") as file:
        assert_real_types(file)
    with h5py.File(folder / "coarse" / f"{6:012}.h5") as file:
        assert np.array_equal(file["face"], FACE[SERIES["coarse"]])
        assert np.array_equal(file["planes"][1], CODE[SERIES["coarse"]] + 1)
        assert list(file.attrs["every"]) == [5, 3, 4]


@pytest.mark.sanitize
def test_they_are_the_same_bytes_through_resizes_and_crashes(job, tmp_path):
    job.run(3, album(4, 1000).command(), tile=12)
    job.events.wait("snapshot")
    job.add(2)
    job.wait_steady(5)
    for victim in ("follower", "coordinator"):
        status = job.status()
        coordinates = victim == "coordinator"
        node = next(
            n for n in status["nodes"] if (n["name"] == status["coordinator"]) == coordinates
        )
        job.events.wait("saved", after=job.events.mark())
        mark = job.events.mark()
        wait_until(lambda: list(job.path.glob("snapshots/.*")), "a snapshot under way")
        os.kill(node["pid"], signal.SIGKILL)
        job.events.wait("rollback", after=mark)
    job.release(job.status()["coordinator"])
    assert len(job.events.all("resize_commit")) >= 2
    job.command("suspend")
    assert job.runner.wait() == 0
    iterations = job.status()["checkpoint_step"] // 3 + 9
    job.command("amend", "--", *album(4).command(iterations))
    job.run(2)
    job.digest()

    assert_whole_and_right(job.path / "snapshots", iterations, 4)
    files = [event["file"] for event in job.events.all("snapshot")]
    assert len(files) == len(set(files))
    os.environ["BELLOWS_TILE"] = "12"
    try:
        expected = contents(solo(album(4).command(iterations), tmp_path / "solo"))
    finally:
        del os.environ["BELLOWS_TILE"]
    assert contents(job.path / "snapshots") == expected


def test_a_new_coordinator_suspends_between_iterations(job):
    job.run(1, album(0, 1_000_000).command(), tile=64)
    job.events.wait("step")
    job.command("suspend")
    assert job.runner.wait() == 0
    job.run(1)
    job.events.wait("rollback")
    job.command("suspend")
    assert job.status()["checkpoint_step"] % 3 == 0


def test_a_job_that_is_amended_to_start_afresh_has_only_the_new_programs(job, tmp_path):
    job.run(1, album(1).command(3))
    job.digest()
    assert job.runner.wait() == 0
    older = contents(job.path / "snapshots")
    shutil.rmtree(job.path / "checkpoints")
    said = job.command("amend", "--", *album(2).command(4), unchecked="checkpoint")
    assert "moved 10 of the earlier" in said
    assert job.run(1).wait() == 0
    kept = contents((job.path / "snapshots/before-amendment.1").rename(tmp_path / "kept"))
    assert contents(job.path / "snapshots") == contents(solo(album(2).command(4), tmp_path / "a"))
    assert all(kept[path] == older[path] for path in older if path.suffix == ".h5")


def test_a_series_may_be_linked_to_another_disk(job, tmp_path):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        disk = Path(name)
        if disk.stat().st_dev == job.folder.stat().st_dev:
            pytest.skip("it needs two file systems")
        job.create(1, album(1).command(3))
        (job.path / "snapshots").mkdir(exist_ok=True)
        (job.path / "snapshots/slice").symlink_to(disk)
        assert job.run(1).wait() == 0
        older = contents(disk)
        assert older == contents(solo(album(1).command(3), tmp_path / "a") / "slice")
        job.command("verify")
        shutil.rmtree(job.path / "checkpoints")
        said = job.command("amend", "--", *album(2).command(4), unchecked="checkpoint")
        assert "moved 10 of the earlier" in said
        assert job.run(1).wait() == 0
        kept = contents(shutil.move(disk / "before-amendment.1", tmp_path / "kept"))
        assert kept == {path: older[path] for path in older if path.suffix == ".h5"}
        assert contents(disk) == contents(solo(album(2).command(4), tmp_path / "b") / "slice")
        assert not list(disk.glob(".*"))


def test_a_series_that_is_added_at_the_step_of_an_amendment_is_written(job):
    job.run(1, album(2).command(2))
    job.digest()
    assert job.runner.wait() == 0
    job.command("amend", "--", *album(2).command(2), "23", "more")
    assert job.run(1).wait() == 0
    files = [event["file"] for event in job.events.all("snapshot")]
    assert f"snapshots/more/{6:012}.h5" in files and len(files) == len(set(files))


def time_of(path):
    """By its cells, and by its globals."""
    with h5py.File(path) as file:
        return file["u"][0, 0], file.attrs["globals"].view("f8")[0]


def test_a_job_that_is_extended_tells_of_its_last_step_once(job):
    assert job.run(1, program("clock", 2)).wait() == 0
    job.command("amend", "--", *program("clock", 3))
    assert job.run(1).wait() == 0
    events = [json.loads(line) for line in job.command("events").splitlines()]
    lines = [event["text"] for event in events if event["event"] == "output"]
    files = [event["file"] for event in events if event["event"] == "snapshot"]
    assert [time_of(job.path / file) for file in files] == [(1, 1), (2, 2), (3, 3)]
    assert lines == ["1 of 2", "2 of 2", "3 of 3"]


def test_nor_does_another_request_replace_the_snapshot_of_that_step(job):
    assert job.run(1, program("clock", 2)).wait() == 0
    last = job.path / f"snapshots/{2:012}.h5"
    reported = last.read_bytes()
    job.command("amend", "--", *program("clock", 3, "coarse"))
    assert job.run(1).wait() == 0
    assert last.read_bytes() == reported
    assert "stays as the earlier program asked" in job.runner.stdout
    with h5py.File(job.path / f"snapshots/{3:012}.h5") as file:
        assert file["u"].shape == (4, 4)


def test_an_export_has_the_globals_of_the_step_that_a_job_was_stopped_after(job):
    assert job.run(1, program("clock", 2, "stop")).wait() == 0
    job.command("export", job.folder / "out.h5")
    assert time_of(job.folder / "out.h5") == (2, 2)


def test_a_half_made_one_of_an_earlier_program_is_not_published(job):
    assert job.run(1, album(0).command(1)).wait() == 0
    job.command("amend", "--", *album(2).command(100))
    (job.path / "snapshots").mkdir()
    (job.path / "snapshots/movie.xdmf").mkdir()  # So that none can be published.
    job.ledger()
    node = job.node("a")
    wait_until(lambda: list(job.path.glob(f"snapshots/.{6:012}*/manifest")), "a half-made one")
    node.kill()
    node.wait()
    (job.path / "snapshots/movie.xdmf").rmdir()
    job.command("amend", "--", *album(3).command(3))
    job.node("b")
    assert job.nodes["b"].wait() == 0
    assert_whole_and_right(job.path / "snapshots", 3, 3)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to mount")
def test_they_are_written_though_dev_shm_is_full(tmp_path):
    fill = 'mount -t tmpfs -o size=4k full /dev/shm && head -c 4096 /dev/zero >/dev/shm/x && "$@"'
    if subprocess.run(["unshare", "-m", "sh", "-c", fill, "sh", "true"]).returncode != 0:
        pytest.skip("cannot mount")
    command = ["unshare", "-m", "sh", "-c", fill, "sh", *album(2).command(2)]
    assert_whole_and_right(solo(command, tmp_path / "out"), 2, 2)


def test_a_full_disk_holds_the_job_and_loses_none(small_disk, job):
    folder, resize = small_disk
    resize("3m")
    job.create(3, album(1).command(40))
    (job.path / "snapshots").symlink_to(folder)
    job.run(3)
    assert "No space" in job.events.wait("warning")["why"]
    job.wait_status(lambda status: status["late"], "a late snapshot")
    assert job.status()["step"] < 3 * 12
    for path in folder.rglob("*.h5"):
        h5py.File(path).close()
    resize("200m")
    job.digest()
    assert_whole_and_right(folder, 40, 1)
    assert not job.events.all("rollback") and not job.events.all("sick")


def test_an_export_lands_between_iterations_and_has_the_chosen_fields(job):
    job.run(3, album(0, 500).command(), tile=12, save_every=1)
    job.events.wait("saved")
    out = job.folder / "out.h5"
    for _ in range(5):
        job.command("export", out, fields="u,face")
        with h5py.File(out) as file:
            assert set(file) == {"u", "face"} and file.attrs["step"] % 3 == 0
            assert np.array_equal(file["u"], CODE + file.attrs["step"] / 3)
    assert "choose among u,flow" in job.refused("export", out, fields="v")
    job.command("suspend")
    job.command("export", out)
    with h5py.File(out) as file:
        assert file.attrs["step"] == job.status()["checkpoint_step"] and file.attrs["step"] % 3 == 0
        assert_real_types(file)
        assert file["flags"].shape == (*SHAPE, 4)


def test_kestrel_writes_its_pressure_and_traces(job, tmp_path):
    plain = program("kestrel", "--grid", "24,24,24", "--shots", 1, "--steps", 600)
    command = [*plain, "--snapshot-every", "50"]
    environment = os.environ | {"BELLOWS_SNAPSHOTS": str(tmp_path / "solo")}
    outputs = {subprocess.check_output(each, env=environment) for each in (plain, command)}
    assert len(outputs) == 1

    job.run(3, [*command, "--traces"], tile=12)
    job.digest()
    job.command("export", tmp_path / "last.h5", "--fields", "pressure", "--anywhere")
    files = sorted(job.path.glob("snapshots/*.h5"))
    assert [int(path.stem) for path in files] == list(range(50, 601, 50))
    pressure = {}
    for path in files:
        with h5py.File(path) as file, h5py.File(tmp_path / "solo" / path.name) as alone:
            pressure[int(path.stem)] = file["pressure"][...]
            assert np.array_equal(file["pressure"], alone["pressure"])
    with h5py.File(tmp_path / "last.h5") as file:
        assert np.array_equal(file["pressure"], pressure[600])

    # Each receiver heard what the snapshots of that pass show in its cell.
    path = min(job.path.glob("snapshots/traces/*.h5"))
    with h5py.File(path) as file:
        samples = file["per_tile/samples/values"][...]
    times = np.unique(samples["time_s"])
    began = int(path.stem) - len(times)
    step = max(step for step in pressure if began < step < int(path.stem))
    heard = samples[samples["time_s"] == times[step - began]]
    x, y, z = heard["cell"].T
    assert heard["pressure"].any() and np.array_equal(heard["pressure"], pressure[step][z, y, x])


def test_snapshots_of_large_lists_are_held_one_at_a_time(job):
    job.run(2, program("hoarder", "--snapshots", 32, 1280), checkpoint_every=0)
    last = job.events.wait("snapshot", step=55)
    with h5py.File(job.path / last["file"]) as file:
        assert file["per_tile/particles/values"].size == 32 * 1280 * 1024
    step = 0
    for event in job.events.all():
        if event["event"] == "step":
            step = event["step"]
        elif event["event"] == "snapshot" and event["step"] < 55:
            assert step <= event["step"] + 1
