"""The main job from end to end, as a geophysicist would run it."""

import os
import re
import signal
import subprocess

import h5py
import numpy as np
from harness.programs import program
from harness.seismic import write_model, write_uniform_shots

TILE = "12,10,9"


def test_segy_files_are_inverted_through_a_grant_a_release_and_a_crash(new_job, tmp_path):
    model = write_model(tmp_path / "model.sgy", np.full((17, 20, 24), 2000))
    receivers = (19, 4, 5), (18, 15, 12), (5, 16, 3)
    shots = write_uniform_shots(
        tmp_path / "shots.sgy", [(4, 5, 6), (12, 3, 13)], receivers, 2050, 20, 0.3
    )
    options = "--model", model, "--observed", shots, "--misfits", "misfits.csv", "--iterations"
    fixed = new_job()
    fixed.run(1, program("kestrel", *options, 3), tile=TILE)
    digest = fixed.digest()

    job = new_job()
    assert job.run(1, program("kestrel", *options, 1), tile=TILE).wait() == 0
    job.command("amend", "--", *program("kestrel", *options, 3, "--pace", "2e-4"))
    mark = job.events.mark()

    # It crawls until the crash, which takes the coordinator, so no fault races with its end.
    job.ledger()
    job.node("first", env={"KESTREL_SLOWDOWN": "1000"})
    job.wait_steady(1)
    job.node("slow", env={"KESTREL_SLOWDOWN": "1000"})
    job.wait_steady(2)
    job.release("first")
    job.node("last")
    assert job.wait_steady(2)["coordinator"] == "slow"
    grown = job.events.wait("step", after=job.events.mark())
    job.wait_status(lambda status: status["saved_step"] > grown["step"], "a save")
    so_far = (job.path / "files/misfits.csv").read_text()
    os.kill(job.pid_of("slow"), signal.SIGKILL)
    job.events.wait("rollback", source="memory")

    assert job.nodes["last"].wait() == 0
    assert job.events.all("finished", after=mark)[0]["digest"] == digest
    table = (job.path / "files/misfits.csv").read_text()
    assert table == (fixed.path / "files/misfits.csv").read_text()
    assert table.startswith(so_far) and table != so_far
    misfits = [float(value) for value in re.findall(r"^[\d.]+,\d+,(\S+),1$", table, re.M)]
    assert len(misfits) > 1 and misfits[-1] < misfits[0]


def test_the_spectrum_takes_three_steps_at_once_and_a_job_can_stop_at_any_of_them(job):
    command = program("kestrel", "--grid", "37,12,12", "--shots", 1, "--duration", 0.3, "--steps")
    spectra = []
    for steps in range(30, 34):
        if spectra:
            job.command("amend", "--", *command, steps)
            job.run(1)
        else:
            job.run(1, (*command, str(steps)), tile="20,12,12")
        job.digest()
        path = job.folder / f"{steps}.h5"
        job.command("export", path)
        with h5py.File(path) as file:
            spectra.append(file["spectrum0_re"][...])
            if steps == 30:
                pressure = file["pressure"][...]
    at_30, at_31, at_32, at_33 = spectra
    assert np.array_equal(at_30, at_31) and np.array_equal(at_32, at_33)
    assert np.all((at_31 != at_32)[np.abs(pressure) > np.abs(pressure).max() / 2])
    alone = subprocess.check_output(("env", "BELLOWS_TILE=20,12,12", *command, "33"), text=True)
    assert alone.split()[-1] == job.status()["outcome"]
