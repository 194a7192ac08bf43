"""Random surveys such as a crew would record, with exact traces of a uniform earth."""

from dataclasses import dataclass

import h5py
import numpy as np


def ricker(time_s, hz):
    square = (np.pi * (hz * time_s - 1.5)) ** 2
    return (1 - 2 * square) * np.exp(-square)


def bessel_k0(z):
    """For complex numbers to the right of the axis, by its integral over a Gaussian."""
    total = sum(np.exp(-u * u) / np.sqrt(z + u * u / 2) for u in np.arange(0.02, 4, 0.04))
    return 0.04 * np.sqrt(2) * np.exp(-z) * total


def wave(travel_s, hz, interval_s, samples, is_line):
    """Of a point, or of a line. The latter is made from its Laplace transform."""
    if not is_line:
        return ricker(np.arange(samples) * interval_s - travel_s, hz) / travel_s
    time_s = np.arange(4 * samples) * interval_s
    fading = 12 / time_s[-1]
    frequencies = np.fft.rfftfreq(len(time_s), interval_s)
    spectrum = np.fft.rfft(ricker(time_s, hz) * np.exp(-fading * time_s))
    spectrum = spectrum * bessel_k0((fading + 2j * np.pi * frequencies) * travel_s)
    return (np.fft.irfft(spectrum) * np.exp(fading * time_s))[:, :samples]


@dataclass
class Survey:
    """Places are rows of x, y and depth in metres, one for each trace."""

    shape: tuple
    velocity: float
    spacing_m: float
    source: np.ndarray
    receiver: np.ndarray
    source_hz: float
    record_s: float
    bands: tuple
    velocity_range: tuple = (1500, 3000)
    pml: int = 8
    free_surface: bool = True

    def __post_init__(self):
        self.interval_s = 0.1 / max(self.source_hz, *self.bands)
        samples = int(np.ceil(self.record_s / self.interval_s))
        self.traces = 0
        for side in (1, -1) if self.free_surface else (1,):
            metres = np.linalg.norm(self.receiver - self.source * [1, 1, side], axis=1)
            travel_s = metres[:, None] / self.velocity
            is_line = self.shape[1] == 1
            self.traces += side * wave(travel_s, self.source_hz, self.interval_s, samples, is_line)

    def options(self, folder, model=None, name="model.h5"):
        """Writes its files. The model is the true one, unless another is given."""
        with h5py.File(folder / "shots.h5", "w") as file:
            file.update(source=self.source, receiver=self.receiver, interval=self.interval_s)
            file["traces"] = self.traces.astype("f4")
        with h5py.File(folder / name, "w") as file:
            file["velocity"] = np.full(self.shape, self.velocity if model is None else model, "f4")
        return (
            *("--model", folder / name, "--observed", folder / "shots.h5"),
            *("--spacing", self.spacing_m, "--pml", self.pml, "--min-offset", 4 * self.spacing_m),
            *("--velocity-range", ",".join(map(str, self.velocity_range))),
            *("--frequency", ",".join(map(str, self.bands))),
            *(["--free-surface"] if self.free_surface else []),
        )


def pairs(sources, receivers):
    """Every receiver hears every source."""
    return np.repeat(sources, len(receivers), axis=0), np.tile(receivers, (len(sources), 1))


def awkward_survey(seed):
    """A line with waves of any length. Its record may end amid the arrivals, and it has dead
    channels, a shot that is heard late or not at all, and a shot of one trace."""
    draw = np.random.default_rng(seed)
    spacing_m, pml = float(draw.choice([10, 12.5, 25, 40])), int(draw.integers(8, 11))
    velocity = round(draw.uniform(1500, 3500))
    lowest, highest = round(velocity * draw.uniform(0.6, 0.97)), velocity * draw.uniform(1.2, 2.2)
    wave_cells = np.exp(draw.uniform(np.log(4.6), np.log(50)))
    hz = round(lowest / (wave_cells * spacing_m), 3)
    free_surface = draw.random() < 0.7
    width, depth = int(draw.integers(70, 130)), int(draw.integers(25, 45))
    top = 0 if free_surface else pml + 4

    def places(along, depth):
        return spacing_m * np.array([(pml + 4 + x * width, 0, top + depth) for x in along])

    spread = np.linspace(0, draw.uniform(0.5, 0.9), draw.integers(16, 40))
    shots = [*draw.uniform(0, spread[-1], 2), 1, draw.uniform(0, 1)]
    source, receiver = pairs(
        places(shots, draw.uniform(0.5, 2)), places(spread, draw.uniform(1, 3))
    )
    recorded = 3 * len(spread) + 1
    source_hz = hz * np.exp(draw.uniform(0, np.log(10)))
    crossing_s = width * spacing_m / velocity
    survey = Survey(
        shape=(top + depth + pml, 1, width + 2 * pml + 9),
        velocity=velocity,
        spacing_m=spacing_m,
        source=source[:recorded],
        receiver=receiver[:recorded],
        source_hz=source_hz,
        record_s=max(4.05 / hz, crossing_s * draw.uniform(0.3, 1.2)),
        bands=(hz,),
        velocity_range=(lowest, round(highest)),
        pml=pml,
        free_surface=free_surface,
    )
    hiss = 1e-7 * np.abs(survey.traces).max() * draw.normal(size=survey.traces.shape)
    survey.traces[draw.random(recorded) < 0.15] = 0
    survey.traces += hiss * draw.integers(2)
    return survey
