"""A faulted, layered earth in two dimensions, after the Marmousi model, and a survey of it."""

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]

WIDTH_M, DEPTH_M, WATER_M = 9200, 3000, 200
WATER_VELOCITY, TOP_VELOCITY = 1500, 4600
# Where each fault meets the sea floor, and how far its right side has dropped.
FAULTS_M = ((3300, 220), (4400, 260), (5500, 180))


def velocity_at(x: Array, z: Array) -> Array:
    """Sixty folded beds that three curved faults cut, over a fast wedge and an older anticline."""
    below_floor = z - WATER_M
    level = z + 420 * np.exp(-(((x - 5600) / 1700) ** 2)) - 0.07 * (x - WIDTH_M / 2)
    for start, throw in FAULTS_M:
        is_dropped = x > start + 0.55 * below_floor + 1.2e-4 * below_floor**2
        level = level - throw * (is_dropped - 0.5)
    is_older = z > 2350 + 0.02 * (x - WIDTH_M / 2)
    level = np.where(is_older, z + 450 * np.exp(-(((x - 6200) / 1300) ** 2)), level)

    # Steps of irrational size never repeat, and are the same with every NumPy.
    beds = np.arange(60)
    tops = np.cumsum(35 + 110 * (beds * 0.7548776662 % 1)) - 900
    trend = 1550 + 0.72 * np.maximum(tops - 100, 0)
    contrast = 0.15 * (2 * (beds**2 * 0.6180339887 % 1) - 1)
    velocity = (trend * (1 + contrast))[np.searchsorted(tops, level)]
    is_wedge = ~is_older & (z > 2050 + 0.09 * np.minimum(x, 1.6 * (WIDTH_M - x)))
    velocity = np.where(is_wedge, TOP_VELOCITY, np.clip(velocity, 1550, TOP_VELOCITY))
    return np.where(below_floor < 0, WATER_VELOCITY, velocity)


def true_model(spacing_m: float, margin_m: float) -> Array:
    """By (z, x), with a margin at the sides and below. A cell has its mean squared slowness."""
    x = np.arange(-margin_m, WIDTH_M + margin_m + 1, spacing_m)
    z = np.arange(0, DEPTH_M + margin_m + 1, spacing_m)[:, None]
    parts = spacing_m * (np.arange(8) - 3.5) / 8
    squares = [
        velocity_at(np.clip(x + dx, 0, WIDTH_M), np.minimum(z + dz, DEPTH_M)) ** -2.0
        for dx in parts
        for dz in parts
    ]
    return np.asarray(np.mean(squares, axis=0) ** -0.5)


def smoothed(model: Array, spacing_m: float, radius_m: float) -> Array:
    """The slowness under a Gaussian, but for the water, which is known."""
    water = int(np.ceil(WATER_M / spacing_m))
    slowness = 1 / model[water:]
    for _ in "zx":
        cells = np.arange(len(slowness)) * spacing_m / radius_m
        weights = np.exp(-((cells[:, None] - cells) ** 2) / 2)
        slowness = (weights @ slowness / weights.sum(axis=1, keepdims=True)).T
    return np.concatenate([model[:water], 1 / slowness])


def positions(shots: int) -> tuple[Array, Array]:
    """The source and the receiver of each trace, as x, y and depth. All lie between cells."""
    sources = [(x, 0, 17) for x in np.linspace(213, WIDTH_M - 213, shots)]
    receivers = [(x, 0, 26) for x in np.arange(131, WIDTH_M - 130, 62.5)]
    return np.repeat(sources, len(receivers), axis=0), np.tile(receivers, (shots, 1))
