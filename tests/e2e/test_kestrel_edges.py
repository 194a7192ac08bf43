"""Kestrel's traces against analytic ones: between cells, at edges, and in two dimensions."""

import h5py
import numpy as np
import pytest
from harness.seismic import (
    SPACING_M,
    arrival,
    line_arrival,
    output_of,
    refusal_of,
    write_model,
    write_uniform_shots,
)

VELOCITY, HZ = 2100, 14
# A short time step keeps its own error out of the comparisons.
TIME_STEP_S, RANGE = 0.43 * SPACING_M / 6000, ("--velocity-range", "1500,6000")


def survey(folder, shape, source, receivers, duration_s):
    model = write_model(folder / "model.h5", np.full(shape, VELOCITY))
    shots = write_uniform_shots(folder / "shots.h5", [source], receivers, VELOCITY, HZ, duration_s)
    return "--model", model, "--observed", shots, "--frequency", HZ, *RANGE


@pytest.fixture
def listen(tmp_path_factory):
    def traces(shape, source, receivers, duration_s, *options, tile="999,999,999"):
        """By receiver and time, in a uniform medium. Places are in cells."""
        folder = tmp_path_factory.mktemp("shot")
        files = survey(folder, shape, source, receivers, duration_s)
        steps = "--steps", round(duration_s / TIME_STEP_S) + 2
        environment = {"BELLOWS_SNAPSHOTS": str(folder), "BELLOWS_TILE": tile}
        output_of("kestrel", *files, *steps, "--traces", *options, **environment)
        with h5py.File(next(folder.glob("traces/*.h5"))) as file:
            samples = file["per_tile/samples/values"][...]
        if "trace" in samples.dtype.names:
            samples = samples[np.lexsort((samples["trace"], samples["time_s"]))]
        return samples["pressure"].reshape(-1, len(receivers)).T

    return traces


def exact(wave, source, receivers, like):
    distance_m = SPACING_M * np.linalg.norm(np.subtract(receivers, source), axis=1, keepdims=True)
    return wave(distance_m, np.arange(like.shape[1]) * TIME_STEP_S, VELOCITY, HZ)


def error(traces, expected):
    """Of the worst trace, as a share of its size."""
    return max(np.linalg.norm(traces - expected, axis=1) / np.linalg.norm(expected, axis=1))


def test_sources_and_receivers_lie_between_cells(listen):
    source = (13.4, 14.5, 12.7)
    receivers = [(25.5, 13.2, 14.4), (24, 22.6, 21), (13, 15, 25), (22.31, 20.77, 12.5)]
    shot = (38, 36, 38), source, receivers, 0.3, "--pml", 7
    traces = listen(*shot, tile="12,12,12")
    assert error(traces, exact(arrival, source, receivers, traces)) < 0.01
    assert error(listen(*shot, "--nearest-cells"), traces) > 0.1


def test_a_flat_grid_has_the_wave_of_a_line_source(listen):
    source, receivers = (20.3, 0, 25.6), [(60.5, 0, 20.2), (35, 0, 44.4), (24.2, 0, 19)]
    traces = listen((60, 1, 80), source, receivers, 0.6, "--pml", 10)
    assert error(traces, exact(line_arrival, source, receivers, traces)) < 0.01


@pytest.mark.parametrize(
    "shape, y, wave", [((24, 24, 40), 11.5, arrival), ((24, 1, 40), 0, line_arrival)]
)
def test_a_free_surface_adds_the_wave_of_an_image(listen, shape, y, wave):
    source, image = (12.2, y, 1.7), (12.2, y, -1.7)
    receivers = [(20.5, y, 0.4), (26, y, 2), (14.4, y, 11.3), (27.7, y, 9)]
    traces = listen(shape, source, receivers, 0.3, "--pml", 8, "--free-surface", tile="16,8,8")
    expected = exact(wave, source, receivers, traces) - exact(wave, image, receivers, traces)
    assert error(traces, expected) < 0.02


@pytest.mark.parametrize("is_flat", [True, False])
def test_a_pml_beats_a_sponge_three_times_as_thick(listen, is_flat):
    """With receivers all along the edge, and in its corners."""
    inner = np.array((80, 1, 30) if is_flat else (12, 12, 12))
    source = np.array((2, 0 if is_flat else 5, 1))
    receivers = np.array([(x, y, z) for x in (0.6, 1) for y in (0, 1) for z in (0, 0.5, 1)])
    receivers = np.round(receivers * (inner - 1))

    def echo(option, cells):
        edge = np.array((cells, 0 if is_flat else cells, cells))
        shot = (inner + 2 * edge)[::-1], source + edge, receivers + edge, 0.75 if is_flat else 0.36
        traces = listen(*shot, option, cells)
        wave = line_arrival if is_flat else arrival
        return error(traces, exact(wave, source, receivers, traces))

    assert echo("--pml", 7) < min(0.04, echo("--sponge", 21) / 3)


@pytest.mark.parametrize("shape, y", [((20, 1, 30), 0), ((14, 14, 14), 7)])
@pytest.mark.parametrize("top", [(), ("--free-surface",)])
def test_a_wave_in_a_pml_dies_away_for_good(listen, shape, y, top):
    (trace,) = listen(shape, (5, y, 5), [(8, y, 7)], 20, "--pml", 4, *top)
    assert np.abs(trace[-1000:]).max() < 1e-4 * np.abs(trace).max()


@pytest.mark.parametrize(
    "receiver, option, cause",
    [
        ((15, 0, 0), "--free-surface", "on or above the free surface"),
        ((15, 0, 5), "--pml=6", "in the PML"),
        ((15, 0, 8.5), "--pml=6", "in the PML"),
        ((15, 1, 10), "--pml=6", "off the grid"),
    ],
)
def test_a_receiver_that_could_hear_nothing_is_refused(tmp_path, receiver, option, cause):
    files = survey(tmp_path, (24, 1, 30), (10, 0, 10), [receiver], 0.3)
    assert cause in refusal_of("kestrel", *files, option)
