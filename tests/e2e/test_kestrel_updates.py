"""How Kestrel changes its model: the gradient of a real survey, L-BFGS, bounds, depth and bands."""

import csv
import importlib
import os
import re
import signal

import h5py
import numpy as np
import pytest
import segyio
from harness.programs import BIN, ROOT, program
from harness.seismic import output_of, refusal_of, write_model, write_uniform_shots

FLAT = "--grid", "56,1,48", "--pml", 6, "--shots", 3
ONE_TILE = {"BELLOWS_TILE": "99,99,99"}


def misfits(*options, **environment):
    text = output_of("kestrel", *options, **ONE_TILE | environment)
    return [float(value) for value in re.findall(r"misfit (\S+)$", text, re.M)]


def steps_per_pass(*options):
    return int(re.search(r"steps=(\d+)", output_of("kestrel", *options, "--steps", 1))[1])


def fields_of(job, *options, tile="99,99,99"):
    job.run(1, program("kestrel", *options), tile=tile)
    job.digest()
    job.command("export", job.folder / "fields.h5")
    with h5py.File(job.folder / "fields.h5") as file:
        return file["velocity"][...], file["gradient"][...]


def marine_survey(path, y, bands=20):
    """Receivers lie between cells, under a free surface. Their windows cross tiles of 8 cells."""
    sources = [(10.3, y, 1.6), (24.5, y, 14.2)]
    receivers = [(x, y, z) for x in (11.5, 15.9, 20.2, 26) for z in (0.8, 7.5, 15)]
    shots = write_uniform_shots(path, sources, receivers, 2100, 20, 0.5)
    return "--observed", shots, "--frequency", bands, "--free-surface", "--pml", 6


@pytest.mark.parametrize("shape, y", [((26, 1, 38), 0), ((26, 20, 38), 9.4)])
def test_the_gradient_of_a_marine_survey_matches_finite_differences(job, tmp_path, shape, y):
    survey = *marine_survey(tmp_path / "shots.h5", y), "--iterations", 0
    k, j, i = np.indices(shape)
    start = 1900 + 10 * k
    inside = (abs(i - 18) < 12) & (abs(j - y) < 4) & (k < 19)
    direction = inside * np.exp(-((i - 17) ** 2 + (j - y) ** 2 + (k - 5) ** 2) / 18)

    def model(name, step):
        return "--model", write_model(tmp_path / name, start + step * direction)

    _, gradient = fields_of(job, *survey, *model("start.h5", 0), tile="8,10,8")
    (above,), (below,) = (misfits(*survey, *model(f"{n}.h5", n)) for n in (5, -5))
    assert np.sum(gradient * direction) == pytest.approx((above - below) / 10, rel=0.01)


def test_a_marine_survey_keeps_the_rules_of_a_kernel(tmp_path):
    model = "--model", write_model(tmp_path / "model.h5", np.full((26, 1, 38), 2000))
    options = *marine_survey(tmp_path / "shots.h5", 0), *model, "--duration", 0.2, "--traces"
    options += "--steps", steps_per_pass(*options) + 20
    environment = {"BELLOWS_TILE": "19,1,13", "BELLOWS_SNAPSHOTS": str(tmp_path)}
    checked = output_of("kestrel", *options, **environment, BELLOWS_CHECK="1")
    assert checked == output_of("kestrel", *options, **environment)


def test_lbfgs_steps_where_the_formula_says(new_job):
    """Against the dense BFGS update, from the job's own models and gradients."""
    options = "--grid", "40,1,32", "--shots", 2, "--frequency", 20, "--lbfgs", 2, "--depth-power", 1
    runs = [fields_of(new_job(), *options, "--iterations", n, tile="20,1,16") for n in range(5)]
    models, gradients = (np.array(each, float).reshape(5, -1) for each in zip(*runs))
    steps, turns = np.diff(models, axis=0), np.diff(gradients, axis=0)

    def freedom(cells):
        inside = np.minimum(np.arange(cells), np.arange(cells)[::-1]) - 5
        ramp = np.clip(inside / 7.5, 0, 1)
        return ramp**2 * (3 - 2 * ramp)

    guess = np.outer(freedom(32) * (np.arange(32) - 4), freedom(40)).ravel()
    inverse = np.diag(guess * (steps[2] @ turns[2]) / (turns[2] @ (guess * turns[2])))
    for step, turn in zip(steps[1:3], turns[1:3]):
        left = np.eye(len(step)) - np.outer(step, turn) / (step @ turn)
        inverse = left @ inverse @ left.T + np.outer(step, step) / (step @ turn)
    expected = -inverse @ gradients[3]
    assert np.linalg.norm(steps[3] - expected) < 1e-3 * np.linalg.norm(expected)


def test_lbfgs_gets_further_than_the_gradient_alone():
    plain, curve = (misfits(*FLAT, "--iterations", 15, "--lbfgs", n) for n in (0, 8))
    assert curve == sorted(curve, reverse=True) and curve[-1] < plain[-1] / 2


def test_bounds_and_fixed_depths_hold(job, tmp_path):
    """The data ask for 2100 m/s."""
    receivers = [(x, 0, z) for x in (10, 30) for z in range(8, 34, 3)]
    shots = write_uniform_shots(
        tmp_path / "s.h5", [(9, 0, 20), (31, 0, 15)], receivers, 2100, 20, 0.4
    )
    model = write_model(tmp_path / "model.h5", np.full((40, 40), 1950))
    options = "--model", model, "--observed", shots, "--pml", 6, "--lbfgs", 5, "--fixed-above", 150
    velocity, _ = fields_of(job, *options, "--frequency", 20, "--velocity-range", "1900,2000")
    assert np.all(velocity[:15] == 1950) and np.any(velocity[15] != 1950)
    assert velocity.min() >= 1900 and velocity.max() == 2000 and np.sum(velocity == 2000) > 50
    assert not job.events.all("output", text=lambda text: "rejected" in text)


@pytest.mark.parametrize("is_recorded", [False, True])
def test_bands_in_one_job_are_a_chain_of_jobs(new_job, tmp_path, is_recorded):
    start = np.full((26, 1, 38), 2000)

    def invert(model, bands):
        files = "--model", write_model(tmp_path / "model.h5", model)
        recorded = marine_survey(tmp_path / "shots.h5", 0, bands)
        survey = recorded if is_recorded else ("--shots", 2, "--frequency", bands)
        return fields_of(new_job(), *survey, *files, "--iterations", 3, "--lbfgs", 2)[0]

    low = invert(start, 12)
    assert np.array_equal(invert(start, "12,20"), invert(low, 20)) and np.any(low != start)


def test_near_traces_can_be_left_out(tmp_path):
    def survey(*near):
        receivers = [*near, (20, 0, 9), (28, 0, 12), (25, 0, 18)]
        shots = write_uniform_shots(tmp_path / "s.h5", [(10, 0, 10)], receivers, 2100, 20, 0.3)
        model = write_model(tmp_path / "model.h5", np.full((26, 38), 2000))
        return "--model", model, "--observed", shots, "--iterations", 1

    far = misfits(*survey())
    assert misfits(*survey((13, 0, 10)), "--min-offset", 40) == far != misfits(*survey((13, 0, 10)))
    assert "--min-offset" in refusal_of("kestrel", *survey(), "--min-offset", 400)


def test_bands_must_rise():
    assert "must rise" in refusal_of("kestrel", "--frequency", "20,10")


def test_a_section_is_read_from_any_kind_of_file(tmp_path):
    section = np.random.default_rng(2).uniform(1900, 2100, (20, 30)).astype("f4")
    line = tmp_path / "line.sgy"
    segyio.tools.from_array2D(str(line), section.T.copy(), format=5, dt=10_000)

    def digest(model, *options):
        return output_of("kestrel", "--model", model, "--steps", 3, *options)

    expected = digest(write_model(tmp_path / "thin.h5", section[:, None]))
    assert "grid=30,1,20" in expected
    assert digest(write_model(tmp_path / "plane.h5", section)) == expected
    assert "give --grid 30,1,20" in refusal_of("kestrel", "--model", line)
    assert digest(line, "--grid", "30,1,20") == expected


def test_a_marine_inversion_keeps_its_digest_and_misfits_through_resizes(job, tmp_path):
    model = "--model", write_model(tmp_path / "model.h5", np.full((26, 1, 38), 2000))
    survey = marine_survey(tmp_path / "shots.h5", 0, "15,20")
    options = *survey, *model, "--duration", 0.27, "--iterations", 3
    options += "--lbfgs", 2, "--misfits", "misfits.csv"
    alone = output_of("kestrel", *options, BELLOWS_TILE="10,1,9", BELLOWS_FILES=str(tmp_path))

    # It crawls from the grant to the crash, with a frame filled.
    job.create(2, program("kestrel", *options, "--pace", "2e-4"), tile="10,1,9")
    job.ledger()
    job.node("a"), job.node("b")
    job.events.wait("output", text=lambda text: text.startswith("iteration 1"))
    job.node("slow", env={"KESTREL_SLOWDOWN": "1000"})
    job.wait_steady(3)
    job.release("a")
    job.wait_steady(2)
    grown = job.events.wait("step", after=job.events.mark())
    job.wait_status(lambda status: status["saved_step"] > grown["step"], "a save")
    os.kill(job.pid_of("slow"), signal.SIGKILL)
    job.events.wait("rollback")

    assert job.digest() == alone.split()[-1]
    table = (job.path / "files" / "misfits.csv").read_text()
    assert table == (tmp_path / "misfits.csv").read_text()
    rows = list(csv.DictReader(table.splitlines()))
    assert [row["misfit"] for row in rows] == re.findall(r"misfit (\S+)", alone)
    assert (rows[0]["hz"], rows[-1]["hz"], rows[-1]["iteration"]) == ("15", "20", "3")


def test_the_faulted_earth_fits_its_survey_and_the_smooth_start_does_not(tmp_path, monkeypatch):
    """A small part of `./run invert`. The shots are modelled on cells of half the size."""
    monkeypatch.syspath_prepend(ROOT / "apps" / "kestrel")
    monkeypatch.setenv("PATH", str(BIN), prepend=os.pathsep)
    monkeypatch.chdir(tmp_path)
    faulted = importlib.import_module("faulted")
    for name, value in {"SHOTS": 1, "DURATION_S": 5, "BANDS": "4.5"}.items():
        monkeypatch.setattr(faulted, name, value)
    true = faulted.write_models()
    faulted.shoot("shots.h5")
    (fit,), (start,) = (faulted.misfits_of(model, "shots.h5") for model in ("true.h5", "start.h5"))
    assert start > 0.3 and fit < start / 20
    assert faulted.error_of("start.h5", true) > 250
