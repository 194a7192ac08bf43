"""Kestrel against what is known from outside it: the wave equation's solution, and calculus."""

import re
import subprocess
import sys

import h5py
import numpy as np
import pytest
from harness.programs import ROOT, program
from harness.seismic import SPACING_M, arrival, write_model, write_uniform_shots

TIME_STEP_S = 0.43 * SPACING_M / 3000


def alone(*args):
    """Kestrel's output when it runs in one process."""
    return subprocess.run(
        program("kestrel", *args), capture_output=True, text=True, check=True
    ).stdout


def misfits(text):
    return [float(value) for value in re.findall(r"iteration \d+ misfit (\S+)$", text, re.M)]


def run_and_export(job, *args):
    job.run(2, program("kestrel", *args))
    job.digest()
    job.command("export", job.folder / "fields.h5")
    with h5py.File(job.folder / "fields.h5") as file:
        return {name: file[name][...] for name in ("velocity", "gradient", "pressure")}


def distances(shape, cell):
    z, y, x = np.indices(shape)
    return np.sqrt((x - cell[0]) ** 2 + (y - cell[1]) ** 2 + (z - cell[2]) ** 2)


def bump(shape, cell, radius):
    return np.exp(-((distances(shape, cell) / radius) ** 2) / 2)


def point_source(tmp_path, shape, source, velocity, hz):
    """The options for one shot in a uniform medium."""
    model = write_model(tmp_path / "model.h5", np.full(shape, velocity))
    shots = write_uniform_shots(tmp_path / "shots.h5", [source], [(9, 9, 9)], velocity, hz, 1)
    return "--model", model, "--observed", shots, "--frequency", hz


def test_the_wave_in_a_uniform_medium_is_the_analytic_one(job, tmp_path):
    shape, source, velocity, hz, steps = (80, 76, 84), (41, 37, 40), 2000, 16, 125
    options = point_source(tmp_path, shape, source, velocity, hz)
    pressure = run_and_export(job, *options, "--sponge", 6, "--steps", steps)["pressure"]

    cells = distances(shape, source)
    shell = (cells > 3) & (cells < 30)

    def error(speed):
        exact = arrival(cells[shell] * SPACING_M, steps * TIME_STEP_S, speed, hz)
        return np.linalg.norm(pressure[shell] - exact) / np.linalg.norm(exact)

    assert error(velocity) < 0.03
    assert min(error(0.99 * velocity), error(1.01 * velocity)) > 0.06


def test_the_edges_absorb(new_job, tmp_path):
    # By then the wave has reached every face, and any echo is on its way back across the middle.
    options = point_source(tmp_path, (48, 48, 48), (24, 24, 24), 2000, 22)

    def echo(*more):
        pressure = run_and_export(new_job(), *options, "--steps", 220, *more)["pressure"]
        return np.sum(pressure[8:-8, 8:-8, 8:-8] ** 2)

    assert echo() < 0.01 * echo("--sponge", 0)


@pytest.mark.parametrize("cell, radius", [((15, 16, 17), 3), ((20, 12, 13), 1.5)])
def test_the_gradient_matches_finite_differences(job, tmp_path, cell, radius):
    shape = (32, 34, 36)
    start = 2000 + 200 * np.indices(shape)[0] / shape[0]
    direction = bump(shape, cell, radius)

    def options(name, velocity):
        return "--model", write_model(tmp_path / name, velocity), "--shots", 2, "--iterations", 0

    gradient = run_and_export(job, *options("start.h5", start))["gradient"]
    (above,) = misfits(alone(*options("above.h5", start + 5 * direction)))
    (below,) = misfits(alone(*options("below.h5", start - 5 * direction)))
    assert np.sum(gradient * direction) == pytest.approx((above - below) / 10, rel=0.01)


def test_analytic_data_fit_best_at_their_own_velocity(tmp_path):
    # The data have no echoes, so the sponge must be as thick as the longest wave.
    receivers = [(x, y, 38) for x in range(22, 43, 5) for y in range(22, 43, 5)]
    shots = write_uniform_shots(tmp_path / "shots.sgy", [(24, 32, 23)], receivers, 2100, 20, 0.4)

    def misfit(velocity):
        model = write_model(tmp_path / "model.sgy", np.full((61, 64, 64), velocity))
        options = "--observed", shots, "--frequency", 20, "--sponge", 21, "--iterations", 0
        return misfits(alone("--model", model, *options))[0]

    assert 10 * misfit(2100) < min(misfit(2000), misfit(2200))


def test_the_misfit_falls_and_the_anomaly_appears(job):
    shape = (32, 32, 32)
    options = "--grid", "32,32,32", "--shots", 3, "--iterations", 4
    velocity = run_and_export(job, *options)["velocity"]
    curve = misfits("\n".join(event["text"] for event in job.events.all("output")))
    assert len(curve) == 5 and curve == sorted(curve, reverse=True)
    assert curve[-1] < curve[0] / 10

    found = velocity - (1950 + 300 * np.indices(shape)[0] / 31)
    anomaly = 180 * bump(shape, (14, 16, 17), 2.56)
    assert distances(shape, (14, 16, 17)).flat[np.argmax(found)] < 2
    assert np.linalg.norm(found - anomaly) < 0.5 * np.linalg.norm(anomaly)

    events, picture = job.folder / "events.jsonl", job.folder / "picture.png"
    events.write_text(job.command("events"))
    plot = ROOT / "apps" / "kestrel" / "plot.py"
    subprocess.run([sys.executable, plot, job.folder / "fields.h5", events, picture], check=True)
    assert picture.read_bytes().startswith(b"\x89PNG")
