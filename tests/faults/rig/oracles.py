"""What two programs compute, from whole arrays: no tiles, no halos and no library.

Each yields, for every superstep, the line that it prints and the fields that it leaves.
"""

import hashlib

import numpy as np

_WRAP = 2**64


def stir(words):
    words = np.atleast_1d(np.asarray(words, np.uint64)) * np.uint64(0x9E3779B97F4A7C15)
    return words ^ (words >> 29)


def _shifted(field, by, outside):
    """Each cell's neighbour so far along the last axis, whose ends are fixed."""
    edges = [(0, 0)] * (field.ndim - 1) + [(abs(by), abs(by))]
    padded = np.pad(field, edges, constant_values=outside)
    return padded[..., abs(by) + by :][..., : field.shape[-1]]


def fingerprint(fields):
    cells = b"".join(fields[name].tobytes() for name in sorted(fields))
    return hashlib.sha256(cells).hexdigest()


def highway(steps):
    place = np.arange(250_007, dtype=np.uint64)
    cars, quarters, potholes = stir(place + 1), np.zeros_like(place), np.zeros_like(place)
    signal, phase = 5, "drive"
    for step in range(1, steps + 1):
        surveyed = 0
        if phase == "drive":
            around = _shifted(cars, -33, 77) + 3 * _shifted(cars, 1 + step % 33, 77)
            words = stir(around + 5 * cars + quarters + np.uint64(signal))
            cars = words = words * (words % 8 != 0)
        elif phase == "survey":
            potholes += (cars >> 60) * (cars % 512 == 1)
            surveyed = int(cars[cars != 0].min()) // 2 + int(quarters.sum())
            words = _shifted(quarters, -2, 2) + 7 * _shifted(quarters, 1, 2)
        else:
            words = quarters = quarters + potholes
            potholes[:] = 0
        checksum = int(stir(words + place).sum())
        signal = (int(stir((signal + checksum) % _WRAP)[0]) + surveyed) % _WRAP
        yield f"{step}: {signal}", {"cars": cars, "wear": (quarters / 4).astype(np.float32)}
        mend = phase == "survey" and signal % 4 == 1
        phase = "survey" if signal % 4 == 0 else "mend" if mend else "drive"


def glacier(steps):
    k, j, i = np.indices((3, 197, 331))
    place = ((k * 197 + j) * 331 + i).astype(np.uint64)
    ice, rock, snow = stir(place + 1), np.zeros_like(place), np.zeros(512, np.uint64)

    def at(field, di, dj, dk, outside):
        return _shifted(np.roll(field, (-dk, -dj), (0, 1)), di, outside)

    erode = True
    for step in range(1, steps + 1):
        if erode:
            around = at(rock, -3, 0, 0, 999) + 3 * at(rock, 0, 3, 0, 999)
            words = rock = stir(around + 5 * at(rock, 0, 0, -2, 999) + ice) % 65536
        else:
            around = at(ice, -1, -1, -1, 0) + 3 * at(ice, 1, 0, 1, 0) + 5 * at(ice, 0, 1, 0, 0)
            words = ice = stir(ice + around + rock + snow[(i + j) % 512])
        words = stir(words + place).ravel()
        peaks = np.pad(words >> 12, (0, -words.size % 512)).reshape(-1, 512).max(axis=0)
        snow = stir(snow + peaks)
        total = (int(words.sum()) + int(snow.sum())) % _WRAP
        yield f"{step}: {total}", {"ice": ice, "rock": rock.astype(np.uint16)}
        erode = total % 8 == 0
