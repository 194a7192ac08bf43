"""The rule for files reaches scripts, threads, zlib, and what main() does after run()."""

import gzip
import random
import shutil
from pathlib import Path

import netCDF4
import pytest
from harness import program
from harness.known import still_open
from test_files import alone, breach, finish, home  # noqa: F401
from test_open_files import FILE, OLD, assert_same_lines, put, run_in_two_halves

# A short pulse, beyond the halt, so that neither a replay nor a spot check meets it.
SERIES = bytes(36) + bytes([7]) + bytes(100)
LONG_SERIES = random.Random(1).randbytes(50_000)
READERS = [("thread", bytes), ("zlib", gzip.compress), ("pipe", gzip.compress)]


def steward(*args):
    return program("steward", *args)


def script(text):
    Path("prepare").write_text(f"#!/bin/sh\n{text}\n")
    Path("prepare").chmod(0o755)
    return "./prepare"


def expect_like_one_process(job, command):
    """For a bug that stands."""
    expected = run_in_two_halves(job, command)
    if lost := set(expected.split()) - set(FILE.read_bytes().split()):
        pytest.fail(f"{len(lost)} lines are lost")


@pytest.mark.parametrize("command", ["./prepare", "sh prepare", "echo top | tee file"])
def test_what_main_starts_clears_the_way_only_once(job, command):
    script("rm -f file")
    assert_same_lines(run_in_two_halves(job, steward("system", command)))


def test_a_script_is_run_again_if_a_folder_that_it_names_is_missing(job):
    local = Path("../local").resolve()
    local.mkdir()
    job.create(2, steward("system", script(f"mkdir -p {local}")))
    local.rmdir()
    finish(job)
    assert local.is_dir()


def test_so_it_is_if_main_uses_up_what_it_makes_and_the_user_insists(job):
    command = steward("table", script("name=tab; echo 3 >${name}le"))
    expected = alone(command)
    assert "/table, which `./prepare` makes" in job.refused("create", "--", *command, nodes=1)
    job.run(1, command, unchecked="table")
    assert job.digest() == expected


def test_a_node_is_refused_if_it_needs_a_script_that_would_undo_the_jobs_work(job):
    job.create(2, steward("system", script("mkdir -p local; echo top >file")), save_every=1)
    Path("halt").touch()
    breach(job)
    Path("halt").unlink()
    Path("local").rmdir()
    lines = FILE.read_text()
    assert "`./prepare`" in job.refused("run", nodes=1)
    assert FILE.read_text() == lines


def test_a_declared_script_is_run_by_every_node(job):
    job.create(2, steward("system", script("echo $PPID >>runs")), unchecked="prepare")
    Path("runs").write_text("")
    finish(job)
    assert len(Path("runs").read_text().split()) >= 2


def test_what_popen_starts_clears_the_way_only_once(job):
    expect_like_one_process(job, steward("popen", "rm -f file"))


@pytest.mark.parametrize("way", ["rename", "rewrite", "remove", "system", "exit"])
def test_main_tidies_up_only_once_the_job_has_finished(job, way):
    assert_same_lines(run_in_two_halves(job, steward(f"then-{way}", "mv part file || true")))


def test_it_may_take_its_time_over_that(job):
    job.run(2, steward("then-system", "if [ -e part ]; then sleep 7; echo done >>file; fi"))
    job.digest()
    assert FILE.read_text() == "done\n"


@pytest.mark.parametrize("way, pack", [*READERS, ("bare-pipe", bytes)])
def test_to_read_on_stops_the_job(job, way, pack):
    put(pack(SERIES))
    job.create(2, steward(f"{way}-reads-on"))
    assert "from where it left off" in breach(job)


@pytest.mark.parametrize("way, pack", READERS)
def test_a_read_at_a_known_place_is_right(job, way, pack):
    run_in_two_halves(job, steward(f"{way}-seeks"), pack(LONG_SERIES))


def test_to_read_on_in_a_librarys_buffer_stops_the_job(job):
    put(gzip.compress(SERIES))
    job.create(2, steward("zlib-macro"))
    run = job.attempt("run", nodes=2, threads=1)
    assert run.returncode == 1 and "on the heap or in a library" in run.stderr


@pytest.mark.parametrize("mode", ["w", "a"])
def test_a_compressed_log_that_main_leaves_open_is_refused(job, mode):
    assert "leaves it open" in job.refused("create", "--", *steward("zlib-log", mode), nodes=2)


@still_open("a-static-netcdf-stops-a-correct-program.md")
def test_netcdf_may_read_an_open_file_though_it_is_not_known_by_name(job):
    with netCDF4.Dataset(FILE, "w", format="NETCDF3_CLASSIC") as file:
        file.createDimension("time", len(LONG_SERIES))
        file.createVariable("gain", "i4", ["time"])[:] = list(LONG_SERIES)
    shutil.copy(next(Path("/usr/lib").glob("*/libnetcdf.so.*")), "libown.so")
    command = steward("netcdf", Path("libown.so").absolute())
    job.create(2, command)
    if "from where it left off" in job.attempt("run", nodes=2, threads=1).stderr:
        pytest.fail("a correct program was stopped")
    assert job.digest() == alone(command)


@pytest.mark.parametrize("old", [None, OLD], ids=["new", "old"])
@pytest.mark.parametrize("way", ["rare-log", "threads-log", "unclosed-dump"])
def test_a_file_that_is_opened_late_has_the_lines_that_one_process_gives_it(job, way, old):
    assert_same_lines(run_in_two_halves(job, steward(way), old))


def test_so_has_one_that_is_written_seldom_and_by_its_descriptor(job):
    expect_like_one_process(job, steward("rare-bare-log"))


def test_a_log_outlasts_a_long_kernel_that_has_begun_it(job):
    job.create(2, steward("slow-log"), tile=8, unchecked="cue-*")
    finish(job)
    assert FILE.read_text().split() == ["101", "102"]


def test_such_a_kernel_stops_the_job_if_it_has_written_over_anothers_line(job):
    job.create(2, steward("slower-log"), tile=8, unchecked="cue-*")
    assert f"writes {FILE.absolute()} at a place" in breach(job)
