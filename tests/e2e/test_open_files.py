"""A file that stays open is read only at places that the program names."""

from pathlib import Path

import pytest
from harness import program
from test_files import alone, breach, finish, home  # noqa: F401

FILE = Path("file")
OLD = "".join(f"old{number}\n" for number in range(50)).encode()
DETOURS = "dup-stdio dup-descriptor thread-stdio thread-descriptor".split()


def run_in_two_halves(job, command, contents, unchecked="stream"):
    """Other processes run the second half."""
    FILE.write_bytes(contents)
    job.create(2, command, save_every=1, unchecked=unchecked)
    Path("halt").touch()
    assert "halt" in breach(job)
    Path("halt").unlink()
    assert finish(job) == alone(command, BELLOWS_UNCHECKED=unchecked)


@pytest.mark.parametrize("where", ["loop", "kernel"])
@pytest.mark.parametrize("means", ["stdio", "descriptor"])
@pytest.mark.parametrize("seeks", ["once", "never", "told"])
def test_to_read_on_stops_the_job(job, means, seeks, where):
    FILE.write_bytes(OLD)
    job.create(2, program("scribe", means, FILE, seeks, where))
    assert "from where it left off" in breach(job)


@pytest.mark.parametrize(
    "means, seeks",
    [(means, "never") for means in DETOURS]
    + [(f"thread-{means}", "once") for means in ("stdio", "descriptor")],
)
def test_so_it_does_by_any_detour(job, means, seeks):
    FILE.write_bytes(OLD)
    job.create(2, program("scribe", means, FILE, seeks))
    assert "from where it left off" in breach(job)


@pytest.mark.parametrize("name", ["diary", "diary_static"])
@pytest.mark.parametrize("way", ["skip", "told"])
def test_so_it_does_in_fortran(job, name, way):
    FILE.write_bytes(OLD)
    job.create(2, program(name, way, FILE))
    assert "from where it left off" in breach(job)


@pytest.mark.parametrize(
    "command",
    [
        ("scribe", means, FILE, "each", where)
        for means in ("stdio", "stream", "descriptor")
        for where in ("loop", "kernel")
    ]
    + [("scribe", means, FILE, "each") for means in [*DETOURS, "moved-stream"]]
    + [("scribe", "stdio", FILE, "after"), ("diary", "reread", FILE)]
    + [("diary_static", "reread", FILE)],
    ids=lambda command: "-".join(map(str, command)),
)
def test_a_read_at_a_known_place_is_right(job, command):
    run_in_two_halves(job, program(*command), OLD)


@pytest.mark.parametrize("where", ["loop", "kernel"])
@pytest.mark.parametrize("seeks", ["each", "once", "told"])
def test_a_stream_of_main_is_frozen(job, seeks, where):
    FILE.write_bytes(OLD)
    job.create(2, program("scribe", "stream", FILE, seeks, where))
    assert "changed memory that belongs to 'stream'" in breach(job)


@pytest.mark.parametrize("name", ["scribe", "scribe_static"])
@pytest.mark.parametrize("means", ["stream", "moved-stream"])
@pytest.mark.parametrize("where", ["loop", "kernel"])
def test_to_read_on_from_its_buffer_is_refused_at_once(job, name, means, where):
    FILE.write_bytes(OLD)
    result = job.attempt("create", "--", *program(name, means, FILE, "never", where), nodes=2)
    assert result.returncode == 1
    assert "changed memory that belongs to 'stream'" in result.stderr
