"""A job computes what one plain process of its program does, or is refused."""

import errno
import os
import shutil
import subprocess
import time
from pathlib import Path

import h5py
import numpy as np
import pytest
from harness import BIN, program

LATE = 45  # No probe gets as far as this superstep.


@pytest.fixture(autouse=True)
def home(tmp_path, monkeypatch):
    (tmp_path / "home").mkdir()
    monkeypatch.chdir(tmp_path / "home")
    shutil.copy(BIN / "homebody", ".")
    Path("deck").write_text("3")


def homebody(*args):
    return ["./homebody", *map(str, args)]


def alone(command, **env):
    return subprocess.check_output(command, text=True, env={**os.environ, **env}).split()[-1]


def virtual_model():
    """model.h5 is a link to a file that names its sources from its own folder on."""
    Path("data").mkdir()
    layout = h5py.VirtualLayout((16, 16, 16), "f8")
    for half in range(2):
        with h5py.File(f"data/{half}.part", "w") as file:
            file["v"] = np.full((8, 16, 16), 2000.0 + half)
        layout[8 * half : 8 * half + 8] = h5py.VirtualSource(f"{half}.part", "v", (8, 16, 16))
    with h5py.File("data/whole.h5", "w") as file:
        file.create_virtual_dataset("velocity", layout)
    Path("model.h5").symlink_to("data/whole.h5")


@pytest.mark.parametrize("way", ["beside", "switch"])
def test_a_file_beside_the_binary_is_found(job, way):
    command = homebody(way, LATE)
    job.run(2, command)
    assert job.digest() == alone(command)


def test_a_deck_that_has_gone_still_has_its_real_name(job):
    command = homebody("canonical", LATE)
    expected = alone(command)
    job.create(1, command)
    Path("deck").unlink()
    job.run(1)
    assert job.digest() == expected


@pytest.mark.parametrize("way", ["both", "followed", "canonical"])
@pytest.mark.parametrize(
    "change", ["rm deck", "sed -i s/3/4/ deck", "ln -sf other deck"], ids=["gone", "plain", "other"]
)
def test_a_link_to_a_deck_leads_where_it_first_did(job, way, change):
    Path("deck").rename("first")
    Path("other").write_text("4.5")
    Path("deck").symlink_to("first")
    command = homebody(way, LATE)
    expected = alone(command)
    job.create(1, command)
    subprocess.run(change.split(), check=True)
    job.run(1)
    assert job.digest() == expected


@pytest.mark.parametrize("way", ["folder", "folders-text", "one-hop"])
@pytest.mark.parametrize("is_gone", [True, False], ids=["gone", "other"])
def test_so_does_a_link_to_its_folder_or_to_another_link(job, way, is_gone):
    for name, rate in ("first", "3"), ("other", "4.5"):
        Path(name).mkdir()
        Path(name, "deck").write_text(rate)
        Path(f"{name}-deck").symlink_to(f"{name}/deck")
    suffix = "-deck" if way == "one-hop" else ""
    Path("case").symlink_to("first" + suffix)
    command = homebody(way, LATE)
    expected = alone(command)
    job.create(1, command)
    Path("case").unlink()
    if not is_gone:
        Path("case").symlink_to("other" + suffix)
    assert job.run(1).wait() == 0, job.runner.stderr
    assert job.digest() == expected


def test_a_deck_that_main_finds_by_a_listing_may_go(job):
    Path("decks").mkdir()
    Path("deck").rename("decks/only")
    expected = alone(homebody("listed", LATE))
    job.create(1, homebody("listed", LATE))
    Path("decks/only").unlink()
    job.run(1)
    assert job.digest() == expected


def test_a_cache_may_take_the_place_of_a_deck(job):
    command = homebody("cached")
    job.run(2, command, unchecked="cache")
    assert job.digest() == alone(command)
    assert "warning" not in job.runner.stderr


def test_a_program_whose_copy_computes_otherwise_runs_in_place(job):
    """No file tells of it."""
    job.run(2, homebody("place"))
    assert job.digest() == alone(homebody("place"))


def test_a_program_that_a_node_would_compute_otherwise_is_refused(job):
    command = ["--", *homebody("preflight")]
    assert "has changed 'rate'" in job.refused("create", *command, nodes=1)
    assert "preflights" in job.refused("create", *command, nodes=1, unchecked="rate")


@pytest.mark.parametrize("is_cleared_away", [False, True])
def test_a_virtual_dataset_may_be_named_through_a_link(job, is_cleared_away):
    virtual_model()
    expected = alone(homebody("load"))
    job.create(2, homebody("load"))
    if is_cleared_away:
        Path("model.h5").unlink()
        shutil.rmtree("data")
    job.run(2)
    assert job.digest() == expected


def hiccup(call, error, nth=None):
    env = {"LD_PRELOAD": str(BIN / "libhiccup.so"), "HICCUP": call}
    env["HICCUP_ERROR"] = str(getattr(errno, error))
    return env if nth is None else {**env, "HICCUP_TRY": str(nth)}


@pytest.mark.parametrize(
    "call, error",
    [("open", error) for error in ("EIO", "EHOSTDOWN", "EPERM", "EINTR")]
    + [("pread", error) for error in ("EIO", "EACCES")],
)
def test_an_error_of_the_disk_that_hdf5_swallows_loads_no_zeros(job, call, error):
    virtual_model()
    Path("model.h5").unlink()
    os.chdir("data")
    os.rename("whole.h5", "model.h5")
    command = program("homebody", "load")
    job.create(2, command, unchecked="libhiccup.so")
    job.ledger()
    job.node("good")
    job.node("hit", env=hiccup(call, error))
    assert job.digest() == alone(command)
    assert bool(job.events.all("sick", node="hit")) == (error != "EINTR")


@pytest.mark.parametrize("error", ["EIO", "EACCES"])
def test_an_error_of_the_disk_does_not_hide_a_deck_that_only_kernels_read(job, error):
    os.truncate("deck", 65 << 20)  # Too large to be kept.
    command = homebody("optional", LATE)
    job.create(2, command, unchecked="libhiccup.so")
    job.ledger()
    job.node("good")
    job.node("hit", threads=1, env=hiccup("open", error, 2))
    assert job.digest() == alone(command)
    assert job.events.all("sick", node="hit")


@pytest.mark.parametrize(
    "way, call, error, nth",
    [("asked", "access", "EIO", 1), ("twice", "open", "EIO", 2), ("twice", "open", "EACCES", 2)],
)
def test_a_node_is_refused_if_main_meets_an_error_of_the_disk(job, way, call, error, nth):
    os.truncate("deck", 65 << 20)  # Too large to be kept.
    job.create(1, homebody(way, LATE), unchecked="libhiccup.so")
    job.ledger()
    node = job.node("hit", env=hiccup(call, error, nth))
    assert node.wait() != 0
    assert "deck could not be read on this node" in node.stderr


STREAMS = ["fread", "fgets", "fscanf", "fgetwc", "ifstream", "readv", "ftell", "lseek"]
LISTINGS = ["readdir", "scandir", "glob", "filesystem"]


def stumbler(*args):
    Path("deck").write_text("3\n\n")
    Path("decks").mkdir()
    Path("decks/only").touch()
    return program("stumbler", *args)


@pytest.mark.parametrize("way", [*STREAMS, "nftw"])
def test_a_node_is_refused_if_main_meets_an_error_inside_the_c_library(job, way):
    command = stumbler(way)
    assert alone(command) != alone(command, STUMBLE="1")
    job.create(1, command)
    job.ledger()
    node = job.node("hit", env={"STUMBLE": "1"})
    assert node.wait() != 0
    assert "could not be read on this node" in node.stderr
    job.node("good")
    assert job.digest() == alone(command)


@pytest.mark.parametrize("way", LISTINGS)
def test_a_listing_on_record_meets_no_such_error(job, way):
    command = stumbler(way)
    assert alone(command) != alone(command, STUMBLE="1")
    job.create(1, command)
    job.ledger()
    job.node("hit", env={"STUMBLE": "1"})
    assert job.digest() == alone(command)


@pytest.mark.parametrize("way", ["fread", "ftell"])
def test_an_error_that_a_kernel_meets_inside_the_c_library_costs_only_its_node(job, way):
    command = stumbler(way, LATE)
    job.create(2, command)
    job.ledger()
    job.node("good")
    job.node("hit", env={"STUMBLE": "1"})
    assert job.digest() == alone(command)
    assert job.events.all("sick", node="hit")


def run_with_optional_deck(job, env, way="optional"):
    """Gives the one node's exit code."""
    os.truncate("deck", 65 << 20)  # Too large to be kept.
    job.create(1, homebody(way, LATE), unchecked="libhiccup.so")
    job.ledger()
    return job.node("hit", threads=1, env=env).wait()


def test_an_error_that_says_no_such_file_once_is_put_right(job):
    assert run_with_optional_deck(job, hiccup("open", "ENOENT", 1)) == 0
    assert job.digest() == alone(homebody("optional", LATE))


@pytest.mark.parametrize("way", ["optional", "undeclared"])
@pytest.mark.parametrize("echo", [None, "once", "always"])
def test_an_error_that_looks_true_is_noticed(job, echo, way):
    env = {**hiccup("open", "ENOENT", 0), **({"HICCUP_ECHO": echo} if echo else {})}
    assert run_with_optional_deck(job, env, way) != 0
    assert "deck" in job.nodes["hit"].stderr and not job.events.all("finished")


@pytest.mark.parametrize("error, echo", [("ENOENT", "always"), ("EACCES", "once")])
def test_an_error_that_looks_true_costs_only_its_node(job, error, echo):
    os.truncate("deck", 65 << 20)  # Too large to be kept.
    command = homebody("optional", LATE)
    job.create(2, command, unchecked="libhiccup.so")
    job.ledger()
    job.node("good")
    job.node("hit", env={**hiccup("open", error, 0), "HICCUP_ECHO": echo})
    assert job.digest() == alone(command)
    assert {event["node"] for event in job.events.all("sick") + job.events.all("refused")} == {
        "hit"
    }


def test_an_error_that_every_node_hears_costs_none(job):
    env = {**hiccup("open", "EACCES", 0), "HICCUP_ECHO": "once"}
    job.create(2, homebody("undeclared", LATE), unchecked="libhiccup.so")
    job.ledger()
    for name in "ab":
        job.node(name, env=env)
    assert "deck, which is no input" in job.events.wait("failed")["why"]
    assert not job.events.all("sick")


def test_an_error_on_a_detour_to_a_deck_costs_no_node(job):
    os.truncate("deck", 65 << 20)  # Too large to be kept.
    job.run(1, homebody("detour", LATE))
    assert job.digest() == alone(homebody("detour", LATE))


def test_an_error_that_is_the_truth_about_a_file_costs_no_node(job):
    os.mkfifo("unused-queue")
    Path("circle").symlink_to("circle")
    Path("dangling").symlink_to("nowhere")
    expected = alone(homebody("canonical"))
    job.run(1, homebody("honest"))
    assert job.digest() == expected


@pytest.mark.parametrize("way, name", [("writable", "deck.h5"), ("signed", "deck")])
def test_a_deck_may_not_be_opened_for_writing_too(job, way, name):
    with h5py.File("deck.h5", "w") as file:
        file["rate"] = 3.0
    before = Path(name).stat().st_ctime_ns
    line = job.refused("create", "--", *homebody(way), nodes=1)
    assert f"would write {Path(name).absolute()}," in line
    assert ("for reading only" in line) == (way == "writable")
    assert Path(name).stat().st_ctime_ns == before


@pytest.mark.parametrize("loses_times", [False, True])
def test_a_stale_cache_is_stale_on_a_node_too(job, loses_times):
    Path("old-cache").write_text("2")
    os.utime("old-cache", (time.time() - 3600,) * 2)
    job.create(1, homebody("dated", LATE))
    if loses_times:  # As `cp -r` of the job does.
        next(job.path.glob("program/*/inputs/**/old-cache")).touch()
    job.run(1)
    assert job.digest() == alone(homebody("canonical", LATE))


def test_a_thread_has_its_stack_besides_its_thread_local_variables(job):
    job.run(1, program("large_scratch"), launcher=("prlimit", f"--stack={8 << 20}"))
    assert job.digest() == alone(program("large_scratch"))


@pytest.mark.parametrize("way", ["constant", "corner", "loop", "table", "allocated"])
def test_a_program_that_needs_the_thread_of_main_is_refused(job, way):
    assert "thread-local" in job.refused("create", "--", *homebody(way), nodes=1, tile=4)
    env = {**os.environ, "BELLOWS_CHECK": "1", "BELLOWS_TILE": "4"}
    checked = subprocess.run(homebody(way), env=env, capture_output=True, text=True)
    assert checked.returncode == 1 and "thread-local" in checked.stderr


@pytest.mark.parametrize("way", "constant table corner brief loop scratch edge-scratch".split())
def test_so_is_one_whose_thread_local_variable_counts_only_late(job, way):
    assert "thread-local" in job.refused("create", "--", *homebody(way, LATE), nodes=1)
