"""Every process of a job runs main(), and yet its files come out as if there were only one."""

import shutil
from pathlib import Path

import pytest
from harness import program
from test_files import alone, breach, finish, home  # noqa: F401

FILE = Path("file")
OLD = "".join(f"old{number}\n" for number in range(50)).encode()
LOGS = "w wx descriptor dup stream begun removed rotated if-new if-empty late counted".split()
LOGS += ["rm", "echo", "restored"]
DETOURS = "dup-stdio dup-descriptor moved-stream thread-stdio thread-descriptor".split()
UNITS = "plain heading write-only replace append new late".split()


def put(old):
    shutil.rmtree(FILE) if FILE.is_dir() else FILE.unlink(missing_ok=True)
    if old:
        FILE.write_bytes(old)


def run_in_two_halves(job, command, old=None, amends=False):
    """Other processes run the second half. Gives the file that one process leaves."""
    put(old)
    digest = alone(command)
    expected = FILE.read_bytes() if FILE.is_file() else None
    put(old)
    job.create(2, command, save_every=1)
    Path("halt").touch()
    assert "halt" in breach(job)
    Path("halt").unlink()
    if amends:
        job.command("amend", "--", *command)
    assert finish(job) == digest
    return expected


def assert_same_lines(expected):
    """Supersteps that are run again repeat their lines."""
    lines = FILE.read_bytes().splitlines()
    assert list(dict.fromkeys(lines)) == expected.splitlines()
    assert lines.count(b"top") <= 1


@pytest.mark.parametrize("old", [None, OLD], ids=["new", "old"])
@pytest.mark.parametrize(
    "name, way", [("scribe", f"log-{way}") for way in LOGS] + [("diary", way) for way in UNITS]
)
def test_a_log_has_the_lines_that_one_process_gives_it(job, name, way, old):
    assert_same_lines(run_in_two_halves(job, program(name, way, FILE), old))


@pytest.mark.parametrize(
    "name, way",
    [("scribe", f"log-{way}") for way in ("w", "begun", "removed", "late", "rm")]
    + [("diary", way) for way in ("plain", "heading")],
)
def test_a_log_outlasts_an_amendment(job, name, way):
    assert_same_lines(run_in_two_halves(job, program(name, way, FILE), OLD, amends=True))


@pytest.mark.parametrize("way", ["plain", "append", "direct", "reread"])
def test_a_static_libgfortran_makes_no_difference(job, way):
    old = None if way == "direct" else OLD
    assert_same_lines(run_in_two_halves(job, program("diary_static", way, FILE), old))


def test_unformatted_records_follow_each_other(job):
    def records(data):
        return [data[at : at + 16] for at in range(0, len(data), 16)]

    expected = run_in_two_halves(job, program("diary", "binary", FILE), OLD)
    assert list(dict.fromkeys(records(FILE.read_bytes()))) == records(expected)


@pytest.mark.parametrize(
    "name, way",
    [("scribe", f"table-{way}") for way in ("seek", "stream", "buffered", "pwrite")]
    + [("diary", "direct")],
)
def test_a_file_that_is_written_at_chosen_places_comes_out_the_same(job, name, way):
    assert run_in_two_halves(job, program(name, way, FILE)) == FILE.read_bytes()


@pytest.mark.parametrize(
    "name, way",
    [("scribe", f"spoil-{way}") for way in "unplaced mixed stdio dup stream skipping".split()]
    + [("diary", "onward")],
)
def test_to_write_at_a_place_that_differs_between_nodes_stops_the_job(job, name, way):
    put(bytes(200))
    job.create(2, program(name, way, FILE))
    assert f"writes {FILE.absolute()} at a place" in breach(job)


@pytest.mark.parametrize("amends", [False, True])
@pytest.mark.parametrize("way", ["of-loop", "folder", "command", "exclusive", "position"])
def test_main_finds_its_outputs_as_at_create(job, way, amends):
    run_in_two_halves(job, program("scribe", f"switch-{way}", FILE), amends=amends)


@pytest.mark.parametrize("way", ["size", "grown", "told"])
def test_a_log_that_main_has_opened_keeps_its_first_size(job, way):
    expected = run_in_two_halves(job, program("scribe", f"switch-{way}", FILE), b"old\n")
    assert list(dict.fromkeys(FILE.read_bytes().split())) == expected.split()


def test_a_command_is_run_again_if_what_it_made_is_missing(job):
    job.create(2, program("scribe", "log-in-folder", "out/file"))
    Path("out").rmdir()
    finish(job)
    assert len(set(Path("out/file").read_text().split())) == 40


def test_two_kernels_may_begin_one_log_at_once(job):
    job.create(2, program("scribe", "log-at-once", FILE, "-", "kernel"), tile=8, unchecked="cue-*")
    finish(job)
    assert FILE.read_text().split() == ["101", "102"]


@pytest.mark.parametrize("where", ["loop", "kernel"])
@pytest.mark.parametrize("means", ["stdio", "stream", "descriptor"])
@pytest.mark.parametrize("seeks", ["once", "never", "told"])
def test_to_read_on_stops_the_job(job, means, seeks, where):
    put(OLD)
    job.create(2, program("scribe", means, FILE, seeks, where))
    assert "from where it left off" in breach(job)


@pytest.mark.parametrize(
    "name, means, seeks",
    [("scribe", means, "never") for means in DETOURS]
    + [("scribe", f"thread-{means}", "once") for means in ("stdio", "descriptor")]
    + [("scribe_static", means, "never") for means in ("stream", "moved-stream")],
)
def test_so_it_does_by_any_detour(job, name, means, seeks):
    put(OLD)
    job.create(2, program(name, means, FILE, seeks))
    assert "from where it left off" in breach(job)


@pytest.mark.parametrize("name", ["diary", "diary_static"])
@pytest.mark.parametrize("way", ["skip", "told"])
def test_so_it_does_in_fortran(job, name, way):
    put(OLD)
    job.create(2, program(name, way, FILE))
    assert "from where it left off" in breach(job)


@pytest.mark.parametrize(
    "command",
    [
        ("scribe", means, FILE, "each", where)
        for means in ("stdio", "stream", "descriptor")
        for where in ("loop", "kernel")
    ]
    + [("scribe", means, FILE, "each") for means in DETOURS]
    + [("scribe", "stdio", FILE, "after"), ("diary", "reread", FILE)],
    ids=lambda command: "-".join(map(str, command)),
)
def test_a_read_at_a_known_place_is_right(job, command):
    run_in_two_halves(job, program(*command), OLD)
