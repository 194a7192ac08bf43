"""The Fortran example against its twin on plain MPI."""

import os
import signal
import subprocess

import h5py
import numpy
import pytest
from harness import BIN, program

SHAPE = (60, 44, 38)
EVERY = 40


def twin(folder, steps):
    """Runs it on four ranks, and returns the lines that it printed."""
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", "4"]
    mpirun += ["--mca", "btl", "self,vader", "--mca", "mpi_yield_when_idle", "1"]
    command = [*mpirun, *program("elastic-mpi", *SHAPE, steps, EVERY)]
    return subprocess.run(command, cwd=folder, capture_output=True, check=True, text=True).stdout


@pytest.mark.skipif(not (BIN / "elastic-mpi").exists(), reason="MPI is not installed")
def test_it_equals_its_twin_through_a_grow_a_shrink_and_a_kill(job, tmp_path):
    job.run(2, program("elastic", *SHAPE, 10**8, EVERY), tile="24,15,13", save_every=10)
    job.events.wait("output")
    job.add(3)
    job.wait_steady(5)
    job.release(any=2)
    layout = job.wait_steady(3)["layout"]
    step = job.events.wait("step", layout=layout)["step"]
    job.events.wait("saved", step=lambda saved: saved > step)
    os.kill(job.status()["nodes"][-1]["pid"], signal.SIGKILL)
    assert job.events.wait("rollback")["source"] == "memory"
    job.events.wait("output", after=job.events.mark())
    job.command("suspend")
    assert job.runner.wait() == 0 and len(job.events.all("resize_commit")) >= 2

    steps = (len(job.events.all("output")) + 1) * EVERY
    job.command("amend", "--", *program("elastic", *SHAPE, steps, EVERY))
    job.run(2)
    job.digest()
    assert [line["text"] for line in job.events.all("output")] == twin(tmp_path, steps).splitlines()
    snapshots = sorted(job.path.glob("snapshots/*.h5"))
    assert len(snapshots) == steps // EVERY
    for number, path in enumerate(snapshots, 1):
        with h5py.File(path) as file:
            ours = file["vz"][...]
        assert ours.shape == (SHAPE[2] + 1, SHAPE[1], SHAPE[0]) and numpy.isfinite(ours).all()
        assert abs(ours).max() > 1e-6, "the explosion is louder than the hum"
        assert ours.tobytes() == (tmp_path / f"vz-{number * EVERY}.raw").read_bytes()
