"""Surveys as crews record them: cut short, with dead channels, far shots and long waves."""

import os
import re

import numpy as np
import pytest
from crews import Survey, awkward_survey, pairs
from harness.programs import program
from harness.seismic import output_of, refusal_of, write_model
from test_kestrel_updates import fields_of

SEEDS = range(int(os.environ.get("KESTREL_SURVEYS", 6)))
SHORTEST = 39, 40, 48  # Their records end amid most traces' tails.
ONE_TILE = "999,999,999"
ADVISED = "--iterations", 6, "--lbfgs", 10, "--depth-power", 1


def output(*options):
    return output_of("kestrel", *options, BELLOWS_TILE=ONE_TILE)


def misfit(*options):
    return float(re.search(r"misfit (\S+)", output(*options, "--iterations", 0))[1])


def line(sources_m=(400, 1100), receivers_m=np.arange(363, 1500, 62.5), **changes):
    """Under a free surface, on cells of 25 m."""
    source, receiver = pairs([(x, 0, 17) for x in sources_m], [(x, 0, 26) for x in receivers_m])
    usual = dict(shape=(36, 1, 74), velocity=2000, spacing_m=25, source_hz=8, record_s=1.1)
    return Survey(source=source, receiver=receiver, **usual | {"bands": (6,)} | changes)


@pytest.mark.parametrize("seed", sorted({*SEEDS, *SHORTEST}))
def test_the_true_model_stays_put(job, tmp_path, seed):
    survey = awkward_survey(seed)
    velocity, _ = fields_of(job, *survey.options(tmp_path), *ADVISED, tile=ONE_TILE)
    assert job.events.all("output", text=lambda text: text.startswith("left out"))
    assert np.abs(velocity / survey.velocity - 1).max() < 0.01


def test_nor_does_it_move_in_a_job_that_only_its_steps_end(job, tmp_path):
    survey = awkward_survey(40)
    options = *survey.options(tmp_path), *ADVISED[2:], "--steps", 20_000
    velocity, _ = fields_of(job, *options, tile=ONE_TILE)
    assert job.events.all("output", text=lambda text: text.startswith("iteration 2 "))
    assert (velocity == survey.velocity).all()


@pytest.mark.parametrize("seed", SHORTEST)
def test_short_records_still_mend_a_wrong_model(tmp_path, seed):
    survey = awkward_survey(seed)
    said = output(*survey.options(tmp_path, 1.03 * survey.velocity), *ADVISED)
    seen = [float(value) for value in re.findall(r"misfit (\S+)", said)]
    assert min(seen) < seen[0] / 4


@pytest.mark.parametrize("seed", SEEDS)
def test_the_gradient_agrees_with_finite_differences(job, tmp_path, seed):
    survey = awkward_survey(seed)
    (nz, _, nx), (k, _, i), edge = survey.shape, np.indices(survey.shape), survey.pml
    start = survey.velocity * (1.02 + 0.1 * k / nz + 0.03 * np.sin(i / 7) * np.cos(k / 4))
    _, gradient = fields_of(job, *survey.options(tmp_path, start), "--iterations", 0, tile=ONE_TILE)

    inside = (k < nz - edge) & (survey.free_surface | (k >= edge)) & (i >= edge) & (i < nx - edge)
    claimed, measured = [], []
    for x, z in (0.3, 0.3), (0.5, 0.6), (0.7, 0.35):
        bump = inside * np.exp(-(((i - x * nx) / 8) ** 2) - ((k - z * nz) / 4) ** 2)
        above, below = (misfit(*survey.options(tmp_path, start + n * bump)) for n in (8, -8))
        claimed.append(np.sum(gradient * bump))
        measured.append((above - below) / 16)
    assert np.linalg.norm(np.subtract(claimed, measured)) < 0.02 * np.linalg.norm(measured)


def test_so_does_that_of_a_synthetic_shot_that_is_cut_short(job, tmp_path):
    k, _, i = np.indices((60, 1, 90))
    bump = np.exp(-(((i - 45) / 8) ** 2) - ((k - 30) / 8) ** 2)

    def options(step):
        model = write_model(tmp_path / "model.h5", 2000 + 4 * k + step * bump)
        return "--model", model, "--shots", 2, "--pml", 8, "--duration", 0.3

    _, gradient = fields_of(job, *options(0), "--iterations", 0, tile=ONE_TILE)
    slope = (misfit(*options(4)) - misfit(*options(-4))) / 8
    assert np.sum(gradient * bump) == pytest.approx(slope, rel=0.02)


DEAD = {
    "zeros": lambda hiss: 0 * hiss,
    "bias": lambda hiss: 0 * hiss + 1e-3,
    "hiss": lambda hiss: 1e-2 * hiss,
    "counts": lambda hiss: 1e-2 * np.round(hiss),
    "padded": lambda hiss: 1e-2 * hiss * (np.arange(hiss.shape[1]) < 60),
    "windowed": lambda hiss: 1e-4 * hiss * (np.arange(hiss.shape[1]) < 20),
    "spikes": lambda hiss: 1e-7 * hiss**7,
}


@pytest.mark.parametrize("hum, bias", [(0.15, 0), (0, 0.05), (0, -2)])
def test_hum_and_bias_do_not_make_a_channel_dead(tmp_path, hum, bias):
    survey = line(bands=(50,))  # For samples that can hold the hum.
    survey.bands = (6,)
    time_s = np.arange(survey.traces.shape[1]) * survey.interval_s
    peaks = np.abs(survey.traces).max(axis=1, keepdims=True)
    survey.traces += peaks * (bias + hum * np.sin(2 * np.pi * 50 * time_s))
    said = output(*survey.options(tmp_path), "--iterations", 0)
    assert "left out" not in said and float(re.search(r"misfit (\S+)", said)[1]) < (
        0.02 if hum else 0.001
    )


@pytest.mark.parametrize("kind", DEAD)
def test_a_dead_channel_is_as_good_as_none(tmp_path, kind):
    survey = line()
    is_dead = np.arange(len(survey.traces)) % 6 == 3
    hiss = np.random.default_rng(1).normal(size=survey.traces[is_dead].shape)
    survey.traces[is_dead] = DEAD[kind](hiss)
    with_dead = misfit(*survey.options(tmp_path, 1900))
    for name in "source", "receiver", "traces":
        setattr(survey, name, getattr(survey, name)[~is_dead])
    assert with_dead == pytest.approx(misfit(*survey.options(tmp_path, 1900)), rel=1e-6)
    assert with_dead > 100 * misfit(*survey.options(tmp_path))


@pytest.mark.parametrize("far_m", [3300, 3600, 4400])
def test_a_shot_out_of_earshot_has_no_say_and_is_named(new_job, tmp_path, far_m):
    def gradient(job, *sources_m):
        survey = line(sources_m, shape=(36, 1, 190))
        survey.traces += 1e-9 * np.random.default_rng(0).normal(size=survey.traces.shape)
        return fields_of(job, *survey.options(tmp_path, 1950), "--iterations", 0, tile=ONE_TILE)[1]

    job = new_job()
    with_far, without = gradient(job, 400, 1100, far_m), gradient(new_job(), 400, 1100)
    assert np.abs(with_far - without).max() < 1e-4 * np.abs(without).max()
    assert job.events.all("output", text=lambda text: text.endswith("with all of shot 2"))


def test_the_scale_of_a_shot_does_not_matter(tmp_path):
    survey = line((400, 1100, 1500), np.arange(363, 1200, 62.5))
    expected = misfit(*survey.options(tmp_path, 1900))
    survey.traces *= np.repeat([1e-6, -1, 1e5], len(survey.traces) // 3)[:, None]
    assert misfit(*survey.options(tmp_path, 1900)) == pytest.approx(expected, rel=1e-5)


def test_a_survey_that_fits_any_model_is_refused_but_can_be_modelled(job, tmp_path):
    survey = line(np.arange(363, 1500, 125), [900])
    options = survey.options(tmp_path)
    assert "such as shot 0" in job.refused("create", "--", *program("kestrel", *options), nodes=1)
    survey = line()
    survey.traces[:] = 0
    options = *survey.options(tmp_path), "--iterations", 0
    assert "dead" in refusal_of("kestrel", *options)
    output_of("kestrel", *options, "--traces", BELLOWS_SNAPSHOTS=str(tmp_path))
    assert len(list(tmp_path.glob("traces/*.h5"))) == 2


def test_a_survey_in_the_sponge_is_refused(tmp_path):
    options = line(free_surface=False).options(tmp_path)
    at = options.index("--pml")
    options = *options[:at], *options[at + 2 :], "--iterations", 0
    assert "in the sponge of 6 cells, at 400,0,17 m" in refusal_of("kestrel", *options)
    output(*options, "--free-surface")


def test_a_thin_pml_absorbs_waves_of_200_cells(tmp_path):
    source, receiver = pairs([(133, 0, 17)], [(x, 0, 26) for x in np.arange(125, 1500, 62.5)])
    survey = Survey((58, 1, 166), 3500, 10, source, receiver, 6, 1.4, (3,), (1450, 4700))
    assert misfit(*survey.options(tmp_path)) < 1e-4


def test_the_true_model_fits_at_three_cells_a_wave(tmp_path):
    survey = line(velocity=1500, bands=(13.3,), source_hz=13)
    assert misfit(*survey.options(tmp_path)) < misfit(*survey.options(tmp_path, 1515)) / 4


def test_an_inversion_ends_on_the_best_model_that_it_has_seen(job, tmp_path):
    """It goes on until rounding is all that is left, and no step helps."""
    options = "--grid", "8,1,8", "--shots", 1, "--frequency", 33
    velocity, _ = fields_of(job, *options, "--iterations", 1000, "--lbfgs", 3)
    text = "\n".join(event["text"] for event in job.events.all("output"))
    assert "no step does better" in text
    seen = [float(value) for value in re.findall(r"misfit (\S+)", text)]
    model = write_model(tmp_path / "best.h5", velocity)
    assert misfit(*options, "--model", model) == min(seen) < seen[0] / 100
