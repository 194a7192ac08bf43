"""Each of Kestrel's options takes effect or is refused, and a model keeps its place."""

import importlib

import h5py
import numpy as np
import pytest
import segyio
from harness.programs import ROOT, program
from harness.seismic import output_of, refusal_of, write_model
from test_kestrel_awkward import ONE_TILE, line
from test_kestrel_updates import fields_of

SHAPE = 24, 1, 50


def short_line():
    return line([400, 800], np.arange(363, 900, 62.5), shape=SHAPE, record_s=0.7)


def changed(options, name, value):
    at = options.index(name) + 1
    return *options[:at], value, *options[at + 1 :]


def test_an_amendment_may_not_change_the_model_or_the_misfit(job, tmp_path):
    survey = short_line()
    options = survey.options(tmp_path, 1900)
    fields_of(job, *options, "--iterations", 0, tile=ONE_TILE)
    edited = np.full(SHAPE, 1900)
    edited[9, 0, 20] += 1
    for name, value in {
        "--model": write_model(tmp_path / "edited.h5", edited),
        "--min-offset": 200,
        "--velocity-range": "1400,3000",
    }.items():
        assert name in job.refused(
            "amend", "--", *program("kestrel", *changed(options, name, value))
        )
    same = write_model(tmp_path / "same.h5", np.full(SHAPE, 1900))
    job.command("amend", "--", *program("kestrel", *changed(options, "--model", same)))


@pytest.mark.parametrize("first, then", [(None, 2000), (2000, None), (2000, 2100)])
def test_nor_the_model_of_a_synthetic_survey(job, tmp_path, first, then):
    def options(velocity):
        model = write_model(tmp_path / f"{velocity}.h5", np.full((12, 12, 12), velocity or 0))
        return "--grid", "12,12,12", "--shots", 1, *(("--model", model) if velocity else ())

    fields_of(job, *options(first), "--iterations", 0)
    assert "another --model" in job.refused("amend", "--", *program("kestrel", *options(then)))


def test_lbfgs_heeds_a_depth_that_an_amendment_has_fixed(job, tmp_path):
    options = *short_line().options(tmp_path, 1900), "--lbfgs", 5
    before, _ = fields_of(job, *options, "--iterations", 3, tile=ONE_TILE)
    job.command(
        "amend", "--", *program("kestrel", *options, "--iterations", 5, "--fixed-above", 200)
    )
    assert job.run(1).wait() == 0
    job.command("export", tmp_path / "after.h5")
    with h5py.File(tmp_path / "after.h5") as file:
        has_moved = file["velocity"][...] != before
    assert np.any(before[:8] != 1900) and not has_moved[:8].any() and has_moved[8:].any()


def test_options_for_another_kind_of_file_are_not_passed_over(tmp_path):
    survey = short_line()
    options = *survey.options(tmp_path), "--steps", 1
    output_of("kestrel", *options, "--trace-count", len(survey.traces))
    assert "--trace-count is wrong" in refusal_of("kestrel", *options, "--trace-count", 99)
    model = write_model(tmp_path / "model.sgy", np.full((12, 12, 12), 2000))
    assert "leave out" in refusal_of("kestrel", "--model", model, "--model-dataset", "vs")


@pytest.fixture
def models(monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "apps" / "kestrel")
    return importlib.import_module("models")


@pytest.mark.parametrize("ny", [1, 9])
@pytest.mark.parametrize("falls", [False, True])
def test_the_scripts_lay_out_segy_as_kestrel_does(job, tmp_path, models, ny, falls):
    su, path = segyio.su, tmp_path / "start.sgy"
    columns = np.random.default_rng(0).uniform(1900, 2100, (10, ny, 8)).astype("f4")
    spec = segyio.spec()
    spec.format, spec.tracecount, spec.samples = 5, 10 * ny, np.arange(8) * 10
    with segyio.create(str(path), spec) as file:
        for n, (x, y) in enumerate(np.ndindex(10, ny)):
            file.trace[n] = columns[x, y]
            lines = {su.iline: y + 1, su.xline: x + 1} if ny > 1 else {su.cdp: x + 1}
            file.header[n] = lines | {su.cdpx: 90 - 10 * x if falls else 10 * x, su.cdpy: 10 * y}
    velocity, _ = fields_of(job, "--model", path, "--grid", f"10,{ny},8", "--steps", 1)
    assert np.array_equal(models.read_model(path), velocity)


def test_segy_keeps_a_place_on_the_map(job, tmp_path, models):
    origin, path = (512345.5, 6712345.25, -25), str(tmp_path / "model.sgy")
    models.write_segy(np.full((8, 9, 10), 2000), path, 6.25, origin)
    fields_of(job, "--model", path, "--steps", 1)
    spacing, place = models.place_of(job.folder / "fields.h5")
    assert (spacing, tuple(place)) == (6.25, origin)
