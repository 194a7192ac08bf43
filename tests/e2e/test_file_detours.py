"""The rule for files reaches threads and libraries."""

import gzip
import random
import shutil
from pathlib import Path

import netCDF4
import pytest
from harness import program
from harness.known import still_open
from test_files import alone, breach, home  # noqa: F401
from test_open_files import FILE, run_in_two_halves

# A short pulse, beyond the halt, so that neither a replay nor a spot check meets it.
SERIES = bytes(36) + bytes([7]) + bytes(100)
LONG_SERIES = random.Random(1).randbytes(50_000)
READERS = [("thread", bytes), ("zlib", gzip.compress)]


def steward(*args):
    return program("steward", *args)


@pytest.mark.parametrize("way, pack", READERS)
def test_to_read_on_stops_the_job(job, way, pack):
    FILE.write_bytes(pack(SERIES))
    job.create(2, steward(f"{way}-reads-on"), unchecked="desk")
    assert "from where it left off" in breach(job)


@pytest.mark.parametrize("way, pack", READERS)
def test_a_read_at_a_known_place_is_right(job, way, pack):
    run_in_two_halves(job, steward(f"{way}-seeks"), pack(LONG_SERIES), "desk")


def test_to_read_on_in_a_librarys_buffer_stops_the_job(job):
    FILE.write_bytes(gzip.compress(SERIES))
    job.create(2, steward("zlib-macro"))
    run = job.attempt("run", nodes=2, threads=1)
    assert run.returncode == 1 and "left in a library" in run.stderr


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
