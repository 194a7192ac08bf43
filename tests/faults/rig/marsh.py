"""What tests/programs/marsh.cpp computes, without the library, by following one patch of it."""

import numpy as np

from .oracles import fingerprint, stir

_WORD = 2**64 - 1
_PATCH = 11, 13
_HARVESTS_KEPT = 6


def _stir_word(word):
    word = word * 0x9E3779B97F4A7C15 & _WORD
    return word ^ (word >> 29)


def _neighbours(di, dj):
    return np.roll(np.arange(np.prod(_PATCH)).reshape(_PATCH), (-dj, -di), (0, 1)).ravel()


_A, _B, _C = _neighbours(-2, 1), _neighbours(1, -2), _neighbours(0, 2)
_WEST = _neighbours(-1, 0)


def _fraction(words):
    return (words >> 44) / 2**20


class Patch:
    """It stands for all of them. Each method that changes it is one superstep."""

    def __init__(self, patches):
        self._ny, self._nx = (edge * patches for edge in _PATCH)
        self._copies = patches**2
        self._reeds = stir(stir(np.arange(np.prod(_PATCH)) + 1))
        self._roots, self._water = stir(self._reeds), _fraction(self._reeds)
        self._harvests, self._tide, self._rate = [], 1, 0
        self.step, self.output = 0, []

    def iterate(self, iteration):
        self._measure()
        omen = self._tide
        for _ in range(omen % 7 + 1):
            self._grow()
        (self._flood if omen >> 8 & 1 else self._drink)()
        if (omen >> 16) % 5 == 0:
            self._read((omen >> 20) % self._nx, (omen >> 40) % self._ny)
        self.output += [f"{self.step}: {self._tide}"] * (iteration % 3 == 0)

    def fingerprint(self, names, thin=1):
        fields = self._cells(np.arange(0, self._nx, thin), np.arange(0, self._ny, thin))
        return fingerprint({name: fields[name] for name in names})

    def survey(self):
        """Row by row, as the grid may take gigabytes."""
        total = sum(weight * harvest for weight, harvest in enumerate(self._harvests, 1))
        for j in range(self._ny):
            row = self._cells(np.arange(self._nx), np.array([j]))
            total += int(stir(row["reeds"] + 3 * row["roots"] + row["water"].view(np.uint64)).sum())
        self.step += 1
        self.output.append(f"checksum {total & _WORD}")

    def _cells(self, columns, rows):
        rows = rows[:, None]
        keys = stir(rows * self._nx + columns + 1)
        places = rows % _PATCH[0] * _PATCH[1] + columns % _PATCH[1]
        plants = {"reeds": self._reeds[places] ^ keys, "roots": self._roots[places] ^ keys}
        return plants | {"water": self._water[places]}

    def _measure(self):
        self.step += 1
        self._rate = 0.3 / (1 + self._water.max())
        for kind in range(4):
            census = int(self._reeds[self._reeds >> 62 == kind].sum()) * self._copies
            self._tide = _stir_word(self._tide + census)

    def _grow(self):
        self.step += 1
        now, weather = self._reeds, np.uint64(self._tide + self.step & _WORD)
        self.output += [f"the first reed is {now[0]}"] * (self.step % 97 == 0)
        self._reeds = self._roots ^ stir(now[_A] + 3 * now[_B] + 5 * now[_C] + weather)
        self._roots = now

    def _flood(self):
        self.step += 1
        inflow = self._water[_WEST] + self._water[_C] + _fraction(self._reeds)
        self._water = self._water + self._rate * (inflow - 3 * self._water)

    def _drink(self):
        self.step += 1
        self._reeds = self._reeds ^ stir(self._water.view(np.uint64))
        harvest = int(self._reeds.sum()) * self._copies
        if len(self._harvests) == _HARVESTS_KEPT:
            harvest, self._harvests = harvest + sum(self._harvests), []
        self._harvests.append(harvest & _WORD)

    def _read(self, i, j):
        self.step += 1
        root = self._cells(np.array([i]), np.array([j]))["roots"].item()
        self._tide = self._tide + root & _WORD
