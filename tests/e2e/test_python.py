"""Programs in Python."""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import h5py
import numpy as np
import pytest
from harness import BIN, program

ROOT = Path(__file__).parents[2]
PACKAGE = BIN.parent / "python"
TILE = "8,8,6"
ENDLESS = 10**9


@pytest.fixture(autouse=True)
def home(tmp_path, monkeypatch):
    """The scripts are copies, so that their caches are new."""
    folder = tmp_path / "home"
    folder.mkdir()
    for script in (*ROOT.glob("examples/*.py"), *ROOT.glob("tests/programs/*.py")):
        shutil.copy(script, folder)
    monkeypatch.chdir(folder)
    monkeypatch.setenv("PYTHONPATH", str(PACKAGE))
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)
    return folder


def python(*words):
    return [sys.executable, *map(str, words)]


def alone(command, tile=TILE, **env):
    env = {**os.environ, "BELLOWS_TILE": tile, **env}
    return subprocess.run(command, env=env, capture_output=True, text=True)


def digest_alone(command, tile=TILE, **env):
    run = alone(command, tile, **env)
    assert run.returncode == 0, run.stderr[-1000:]
    return run.stdout.split()[-1]


def last_digest(job):
    assert job.runner.wait() == 0, job.runner.stderr
    return job.events.all("finished")[-1]["digest"]


def assert_no_node_was_blamed(job):
    assert not any(job.events.all(event) for event in ("sick", "set_aside", "refused"))


@pytest.mark.parametrize("script", ["heat.py", "heat_numba.py"])
def test_the_example_gives_the_bits_of_its_twin(job, script):
    job.create(2, python(script, 64, 40), tile="16,16")
    job.run(2, threads=2)
    assert job.digest() == digest_alone(program("heat", 64, 40), "16,16")


def test_arrays_and_snapshots_have_the_same_order_of_axes(home):
    run = alone(python("tour.py", 5), BELLOWS_CHECK="1")
    assert run.returncode == 0, run.stderr
    total, cell = map(float, run.stdout.split()[:2])
    (snapshot,) = home.glob("snapshots/*.h5")
    with h5py.File(snapshot) as file:
        assert file["u"].shape == (12, 16, 24) and file["u"][3, 4, 5] == cell
        assert file["u"][...].sum() == pytest.approx(total)
        assert (file["visits"][...] == 4).all()


@pytest.mark.parametrize("kernel", ["numpy", "numba"])
def test_the_bits_stay_through_a_grow_a_crash_a_release_and_amend(job, monkeypatch, kernel):
    if kernel == "numba":
        monkeypatch.setenv("NUMBA", "1")
        digest_alone(python("tour.py", 1))
    job.start("abc", python("tour.py", ENDLESS), tile=TILE, save_every=20)
    job.events.wait("saved")
    job.node("d", threads=2)
    coordinator = job.wait_steady(4)["coordinator"]
    # The loop is waiting when the job rolls back, and then goes on in another process.
    job.nodes[next(name for name in "abc" if name != coordinator)].kill()
    job.wait_steady(3)
    job.release(job.status()["coordinator"])
    job.command("suspend")
    command = python("tour.py", job.status()["checkpoint_step"] // 3 + 10)
    job.command("amend", "--", *command)
    job.run(2)
    assert job.digest() == digest_alone(command, NUMBA="1")
    assert not job.events.all("fault")
    assert_no_node_was_blamed(job)


def test_a_loop_that_was_waiting_in_a_node_that_was_given_up_does_no_harm(job):
    job.start("abc", python("tour.py", ENDLESS), tile=TILE, save_every=20)
    job.events.wait("saved")
    first = job.wait_steady(3)["coordinator"]
    job.nodes[first].signal(signal.SIGSTOP)
    job.events.wait("lost")
    job.nodes[first].signal(signal.SIGCONT)
    job.wait_steady(3)
    job.release(*set("abc") - {first})
    job.wait_steady(1)
    job.command("suspend")
    assert job.nodes[first].wait() == 0, job.nodes[first].stderr
    command = python("tour.py", job.status()["checkpoint_step"] // 3 + 10)
    job.command("amend", "--", *command)
    job.run(1)
    assert job.digest() == digest_alone(command)
    assert not job.events.all("fault")


@pytest.mark.parametrize("kernel", ["numpy", "numba"])
def test_the_script_and_its_modules_are_held_fixed(job, home, monkeypatch, kernel):
    if kernel == "numba":
        monkeypatch.setenv("NUMBA", "1")
    command = python("tour.py", 8)
    expected = digest_alone(command)
    job.create(2, command, tile=TILE)
    physics = home / "tour_physics.py"
    physics.write_text(physics.read_text().replace("6 * here", "6.5 * here"))
    assert digest_alone(command) != expected
    (home / "tour.py").write_text("this is no Python")
    job.run(2)
    assert job.digest() == expected
    kept = {path.suffix for path in job.path.glob("program/*/inputs/**/tour_physics*")}
    assert ".py" in kept


def test_a_compiled_kernel_sees_what_another_does(job):
    job.create(2, python("twins.py", "numba"), tile=TILE)
    job.run(2, threads=2)
    assert job.digest() == digest_alone(python("twins.py", "numpy"))


@pytest.mark.parametrize(
    "mistake, words", [("raise", "ValueError: too hot, at twins.py:"), ("trespass", "'marks'")]
)
def test_a_compiled_kernel_fails_as_another_does(mistake, words):
    run = alone(python("twins.py", "numba", mistake))
    assert run.returncode == 1 and words in run.stderr, run.stderr


@pytest.mark.parametrize("way, peak", [("tables", 0.4 + 1.5), ("decimal", 0.333)])
def test_kernels_have_what_main_set_up_after_their_def(job, way, peak):
    job.run(2, python("latecomer.py", way), threads=2, tile="8")
    assert job.runner.wait() == 0, job.runner.stderr
    assert job.events.all("output")[-1]["text"] == repr(peak)


def test_numpys_traps_hold_in_every_thread(job):
    job.run(2, python("latecomer.py", "traps"), threads=2, tile="8")
    assert job.runner.wait() == 1
    assert "FloatingPointError" in job.events.wait("failed")["why"]


def test_what_a_pool_reads_is_held_fixed(job):
    command = python("pooler.py")
    np.save("source", np.ones(16))
    job.create(2, command, tile="8")
    expected = digest_alone(command, "8")
    np.save("source", np.zeros(16))
    job.run(2)
    assert job.digest() == expected


def test_so_is_what_a_pool_looks_for_in_vain(job):
    np.save("source", np.ones(16))
    job.create(1, python("pooler.py"), tile="8")
    Path("doubled").touch()
    assert "doubled has come or gone" in job.refused("run", nodes=1)


@pytest.mark.parametrize("child", ["main", "loop"])
def test_a_program_can_terminate_its_children(job, child):
    command = python("pooler.py", child)
    np.save("source", np.ones(16))
    job.run(1, command, tile="8")
    assert job.digest() == digest_alone(command, "8")


def test_amend_takes_up_an_edited_module(job, home):
    job.run(1, python("tour.py", 6), tile=TILE)
    assert job.runner.wait() == 0
    physics = home / "tour_physics.py"
    physics.write_text(physics.read_text().replace("6 * here", "6.5 * here"))
    assert "tour_physics.py" in job.command("amend", "--", *python("tour.py", 6))


HARMLESS = [
    "ported-table",
    "scratch",
    "path",
    "lock",
    "logging",
    "warning",
    "own-generator",
    "copy",
    "flags",
    "own-histogram",
]
STATE = {
    "cached-table": "'weights'",
    "cached-property": "'model.table'",
    "library-object": "`--unchecked parser`",
    "library-slots": "'ratio'",
    "global": "'time'",
    "closure": "'is_on'",
    "default": "remember",
    "list": "'history'",
    "deque": "'recent'",
    "nested": "'nested'",
    "attribute": "'model.rate'",
    "class": "'Model.made'",
    "options": "'options.rate'",
    "generator": "'generator'",
    "counter": "'counter'",
    "iterator": "'series'",
    "thread-local": "'own'",
    "random": "'random'",
    "array": "read-only",
    "move": "'todo'",
    "move-last": "'todo'",
    "key": "'stages'",
    "private": "'__private'",
    "method": "'note'",
    "objects": "'shelves'",
    "mask": "read-only",
    "environment": "'os.environ'",
    "first-mask": "'sea'",
    "memoryview": "'window'",
    "flat": "read-only",
    "numbered": "'numbered'",
    "queue": "'mail.",
    "ctypes": "'clock'",
    "mmap": "'page'",
    "histogram": "read-only",
    "bound-histogram": "'table'",
    "running-sum": "read-only",
}
MISTAKES = {
    "exception": "ZeroDivisionError: division by zero, at keeper.py:",
    "exit": "SystemExit",
    "undeclared-global-loop": "no global 'cuont'",
    "set-global": "only the loop may change",
    "fraction-loop": "Cannot cast",
    "beyond": "is not within the array of 'u'",
    "write-input": "read-only",
}


@pytest.mark.parametrize("place", ["", "-loop"])
def test_state_stops_one_process_and_harmless_use_does_not(place):
    for way in HARMLESS:
        assert digest_alone(python("keeper.py", way + place), "8,16")
    for way, words in STATE.items():
        run = alone(python("keeper.py", way + place), "8,16")
        assert run.returncode == 1 and words in run.stderr, (way, run.stderr)


def test_the_loop_must_close_its_figures():
    assert digest_alone(python("keeper.py", "closed-figure-loop"), "8,16")
    assert "left-open-in-pyplot" in alone(python("keeper.py", "open-figure-loop"), "8,16").stderr


def test_a_mistake_is_named():
    for way, words in MISTAKES.items():
        run = alone(python("keeper.py", way), "8,16")
        assert run.returncode == 1 and words in run.stderr, (way, run.stderr)


@pytest.mark.parametrize("way", ["global", "exception"])
def test_a_fault_of_the_program_stops_a_job_and_blames_no_node(job, way):
    job.run(3, python("keeper.py", way), threads=2, tile="8,16", save_every=5)
    assert job.runner.wait() == 1
    why = job.events.wait("failed")["why"]
    assert ("in helper `return 1 /" if way == "exception" else "'time'") in why
    assert_no_node_was_blamed(job)


def test_create_refuses_a_change_that_the_probe_meets(job):
    command = python("keeper.py", "global-loop")
    assert "has changed 'time'" in job.refused("create", "--", *command, nodes=1, tile="8,16")


@pytest.mark.parametrize(
    "way, unchecked", [("warning", None), ("list-loop", "history"), ("library-object", "parser")]
)
def test_a_job_may_warn_and_may_be_excused(job, way, unchecked):
    command = python("keeper.py", way)
    job.run(2, command, tile="8,16", unchecked=unchecked)
    assert job.digest() == digest_alone(command, "8,16", BELLOWS_UNCHECKED=unchecked or "")


def lector(mode, seeks, width):
    Path("series").write_text("".join(f"{line:{width}}\n" for line in range(99)))
    return python("lector.py", "series", mode, seeks)


@pytest.mark.parametrize("mode", ["r", "rb"])
def test_to_read_on_from_a_files_buffer_stops_a_job(job, mode):
    job.run(1, lector(mode, "never", width=3))
    assert job.runner.wait() == 1
    assert "series from where it left off" in job.events.wait("failed")["why"]


@pytest.mark.parametrize("mode", ["r", "rb"])
def test_a_seek_within_a_files_buffer_counts(job, mode):
    command = lector(mode, "each", width=999)
    job.run(1, command, tile="8,8")
    assert last_digest(job) == digest_alone(command, "8,8")


def test_the_wheel_installs_with_pip(job, tmp_path, monkeypatch):
    monkeypatch.delenv("PYTHONPATH")
    venv = tmp_path / "venv"
    subprocess.run(
        python("-m", "venv", "--system-site-packages", "--without-pip", venv), check=True
    )
    (wheel,) = PACKAGE.glob("dist/bellows-*-linux_x86_64.whl")
    interpreter = venv / "bin/python3"
    subprocess.run([interpreter, "-m", "pip", "install", "--no-index", wheel], check=True)
    job.run(2, [interpreter, "heat.py", "64", "40"], tile="16,16")
    assert job.digest() == digest_alone(program("heat", 64, 40), "16,16")
