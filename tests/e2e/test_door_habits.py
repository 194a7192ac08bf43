"""Libraries' files pass through the door, and what would be lost there is refused."""

import gzip
import os
import subprocess
import sys

import h5py
import numpy as np
import pytest
from harness import wait_until
from harness.programs import ROOT
from harness.workloads import ENDLESS
from test_door import TILE, alone, assert_has, files_in, home, suspend  # noqa: F401


def misfiler(*words):
    return (sys.executable, str(ROOT / "tests/programs/misfiler.py"), *map(str, words))


def assert_libraries_wrote(folder, steps):
    wanted = [str(step) for step in range(1, steps + 1)]
    assert gzip.decompress((folder / "steps.gz").read_bytes()).decode().split() == wanted
    assert (folder / "timings").read_text().split()[::2] == wanted
    assert np.load(folder / "step.npy") == steps
    assert len(list(folder.glob("tiles/*"))) == 8 and not (folder / "never written").exists()
    for path in folder.glob("tiles/*"):
        with h5py.File(path) as dump:
            assert (dump["u"][...] == steps).all()


def test_files_with_time_stamps_are_no_difference_between_two_runs(job, tmp_path):
    run = alone(misfiler("libraries", 3), BELLOWS_FILES=str(tmp_path / "chosen"))
    assert run.returncode == 0, run.stderr
    assert_libraries_wrote(tmp_path / "chosen", 3)

    job.run(1, misfiler("libraries", ENDLESS), tile=TILE)
    wait_until((job.path / "files/timings").exists, "the first file")
    job.add(2)
    job.wait_steady(3)
    job.release(job.status()["coordinator"])
    suspend(job)
    assert_libraries_wrote(job.path / "files", job.status()["checkpoint_step"])
    assert not job.events.all("sick") + job.events.all("fault")


@pytest.mark.parametrize(
    "habit, words",
    [
        (["name", "../settings.json"], "a part of it is empty, '.' or '..'"),
        (["name", "/tmp/log"], "it begins with '/'"),
        (["name", "dump/"], "a part of it is empty"),
        (["name", ""], "it is empty"),
        (["name", "a\nb"], "a control character"),
        (["name", "x" * 201], "over 200 bytes"),
        (["suffix"], "it wrote 'step.npy' beside the path from replace(\"step\")"),
        (["folder"], "'store.zarr' a folder"),
        (["twice"], "ask for a new path each time"),
        (["mapped"], 'left the file from replace("map") open'),
        (["kernel-opens"], 'left the file from append("log") open'),
        (["any-box"], "write files in a phase without that"),
        (["large-log", 25], 'over 24 MiB at once through append("large")'),
        (["both", 5], "'log' both with append() and replace()"),
    ],
    ids=lambda value: value[0] if isinstance(value, list) else "",
)
def test_what_would_be_lost_or_go_astray_is_refused(habit, words):
    run = alone(misfiler(*habit))
    assert run.returncode == 1 and words in run.stderr


@pytest.mark.parametrize("steps", [4, ENDLESS])
def test_a_name_of_both_kinds_fails_a_job_until_it_is_amended(job, steps):
    for command in (["--", *misfiler("both", steps)], []):
        runner = job.spawn("run", *command, nodes=1, threads=1, tile=TILE if command else None)
        assert runner.wait() == 1 and "'log' both with append() and replace()" in runner.stderr
        assert (job.path / "files/log").read_text() == "xxx"
        assert job.status()["checkpoint_step"] <= 3
    job.command("amend", "--", *misfiler("none"))
    assert job.run(1).wait() == 0


def test_if_the_first_kind_was_an_earlier_runs_the_refused_files_are_kept(job):
    assert job.run(1, misfiler("both", 2), tile=TILE).wait() == 0
    job.command("amend", "--", *misfiler("replacing"))
    for _ in range(2):
        runner = job.spawn("run", nodes=1, threads=1)
        assert runner.wait() == 1 and "is in superseded-files/refused" in runner.stderr
    assert (job.path / "files/log").read_text() == "xx"
    assert [path.read_text() for path in job.path.glob("superseded-files/refused/*/log")] == ["4"]
    job.command("amend", "--", *misfiler("none"))
    assert job.run(1).wait() == 0


def test_a_large_file_does_not_pass_through_the_history(job):
    assert job.run(2, misfiler("large", 100), tile=TILE).wait() == 0
    written = np.fromfile(job.path / "files/large", np.uint8).reshape(100, -1)
    assert (written == np.arange(100)[:, None]).all()
    assert sum(path.stat().st_size for path in job.path.glob("events/*")) < 2**20


def test_a_job_without_room_for_a_large_file_stops_and_can_go_on(job, small_disk):
    folder, resize = small_disk
    resize("2m")
    job.create(1, misfiler("large", 4), tile=TILE, failure_timeout=2)
    (job.path / "staged").symlink_to(folder)
    runner = job.run(1)
    assert runner.wait() == 1 and "'large' cannot be stored" in runner.stderr
    resize("20m")
    assert job.run(1).wait() == 0
    assert (job.path / "files/large").stat().st_size == 4 << 20


def test_a_compiled_kernel_is_told_where_to_write_files(tmp_path):
    script = (ROOT / "examples/heat_numba.py").read_text()
    (tmp_path / "script.py").write_text(
        script.replace("    spread(tile.", '    tile.append("log")\n    spread(tile.')
    )
    run = subprocess.run([sys.executable, tmp_path / "script.py", "32", "2"], capture_output=True)
    assert run.returncode == 1 and b"a compiled kernel cannot write a file" in run.stderr


def test_what_a_program_writes_without_a_superstep_comes_once_too(job, small_disk):
    """The amended one ends at once, and its nodes are lost before that is on disk."""
    folder, resize = small_disk
    job.create(1, misfiler("none"), tile=TILE)
    (job.path / "checkpoints").symlink_to(folder)
    assert job.run(1).wait() == 0
    job.command("amend", "--", *misfiler("farewell"))
    resize(sum(path.stat().st_blocks * 512 for path in folder.rglob("*")))
    job.run(1)
    wait_until((job.path / "files/farewell").exists, "the file")
    job.runner.kill()
    resize("100m")
    assert job.run(1).wait() == 0
    assert (job.path / "files/farewell").read_text() == "goodbye"


def test_a_replay_with_other_time_stamps_leaves_each_step_once(job):
    job.run(2, misfiler("libraries", ENDLESS), tile=TILE)
    job.events.wait("step")
    step = int(job.command("checkpoint").split()[-1])
    last = job.path / "files/step.npy"
    wait_until(lambda: last.exists() and np.load(last) > step + 20, "files beyond the checkpoint")
    job.runner.kill()
    job.run(1)
    job.events.wait("superseded")
    suspend(job)
    assert_libraries_wrote(job.path / "files", job.status()["checkpoint_step"])
    assert (job.path / "superseded-files/1/timings").exists()


def test_the_code_after_run_finds_the_files(job):
    assert alone(misfiler("farewell")).stdout.endswith("after run: goodbye\n")
    os.rename("files", "alone")
    assert job.run(1, misfiler("farewell"), tile=TILE).wait() == 0
    assert any("after run: goodbye" in log.read_text() for log in job.path.glob("logs/*"))


def test_kernels_draw_in_figures_of_their_own(job, tmp_path):
    painter = (sys.executable, str(ROOT / "tests/programs/painter.py"))
    assert "a kernel has used pyplot" in alone((*painter, "pyplot")).stderr
    run = alone((*painter, "figure"), BELLOWS_TILE="8,8", BELLOWS_FILES=str(tmp_path / "alone"))
    assert run.returncode == 0, run.stderr
    assert job.run(1, (*painter, "figure"), tile="8,8", threads=3).wait() == 0
    assert len(files_in(tmp_path / "alone")) == 5
    assert_has(job.path / "files", files_in(tmp_path / "alone"))
