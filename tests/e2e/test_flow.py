"""The flow example against its MPI twin."""

import signal
import subprocess

import h5py
import numpy as np
import pytest
from harness import BIN, program
from harness.programs import ROOT

SIZE, SNAPSHOT_EVERY, ENDLESS = 150, 20, 10**9
SUPERSTEPS_A_STEP = 4

pytestmark = pytest.mark.skipif(not (BIN / "flow-mpi").exists(), reason="needs MPI")


def run_twin(folder, steps):
    """Gives what it printed, and its snapshots by time step."""
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "-n", "4"]
    # Ranks that outnumber the cores must not spin.
    mpirun += ["--mca", "mpi_yield_when_idle", "1"]
    command = [*mpirun, *program("flow-mpi", SIZE, steps, SNAPSHOT_EVERY)]
    lines = subprocess.check_output(command, cwd=folder, text=True).splitlines()
    return lines, {int(path.stem[5:]): path.read_bytes() for path in folder.glob("flow-*.raw")}


def test_it_equals_its_twin_through_a_grow_a_shrink_and_a_kill(job, tmp_path):
    job.start(["a", "b", "c"], program("flow", SIZE, ENDLESS, SNAPSHOT_EVERY), tile=25)
    job.events.wait("saved")
    job.node("d")
    job.node("e")
    job.wait_steady(5)
    grown = job.events.mark()
    job.release("b")
    job.wait_steady(4)
    job.events.wait("resize_commit", after=grown)
    job.events.wait("saved", after=job.events.mark())

    # Its successor has to take the time loop over, most likely between two stages.
    job.nodes[job.status()["coordinator"]].signal(signal.SIGKILL)
    job.events.wait("rollback", source="memory")
    job.events.wait("step", after=job.events.mark())
    job.command("suspend")

    furthest = max(event["step"] for event in job.events.all("step")) // SUPERSTEPS_A_STEP
    steps = max(furthest // SNAPSHOT_EVERY + 2, 15) * SNAPSHOT_EVERY  # The blast meets the walls.
    job.command("amend", "--", *program("flow", SIZE, steps, SNAPSHOT_EVERY))
    job.run(2)
    job.digest()

    lines, snapshots = run_twin(tmp_path, steps)
    # What lay beyond the checkpoint is said again after an amendment.
    assert list(dict.fromkeys(event["text"] for event in job.events.all("output"))) == lines
    job.command("export", tmp_path / "last.h5")
    with h5py.File(tmp_path / "last.h5") as file:
        last = file["state"][...]
    assert last.tobytes() == snapshots[steps]
    for step, expected in snapshots.items():
        with h5py.File(job.path / "snapshots" / f"{step * SUPERSTEPS_A_STEP:012}.h5") as file:
            assert file["state"][...].tobytes() == expected

    # The box is closed.
    first = np.frombuffer(snapshots[SNAPSHOT_EVERY]).reshape(last.shape)
    for conserved in (0, 3):
        assert last[..., conserved].sum() == pytest.approx(first[..., conserved].sum(), rel=1e-11)


def test_it_is_shorter_than_its_twin():
    own, twin = (ROOT / "examples/flow" / name for name in ("flow.cpp", "flow_mpi.cpp"))
    assert len(own.read_text().splitlines()) < len(twin.read_text().splitlines())
