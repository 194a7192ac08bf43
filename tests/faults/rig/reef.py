"""What tests/programs/reef.cpp computes, without the library and without running its supersteps.

Its stencil is linear over single bits, where cross terms cancel in a square. So 2^n supersteps are
one stencil with its offsets and rotations multiplied by 2^n. The tide is the same in every cell,
and needs only a few words to follow.
"""

import numpy as np

from .oracles import stir

_WORD = 2**64 - 1
# Along z, y and x: where each term's cell lies, and how far its bits are rotated.
_TERMS = (
    ((0, 0, 0), 0),
    ((0, 0, -1), 1),
    ((0, 0, 1), 7),
    ((0, -1, 0), 13),
    ((0, 1, 0), 22),
    ((-1, 0, 0), 37),
    ((1, 0, 0), 50),
)


def _stir_word(word):
    word = word * 0x9E3779B97F4A7C15 & _WORD
    return word ^ (word >> 29)


def _stencil_of_equal_cells(word):
    result = 0
    for _, turn in _TERMS:
        result ^= (word << turn | word >> (64 - turn)) & _WORD
    return result


def _leap(coral, supersteps):
    """Over a power of two of them. Plane by plane, as the cube may take gigabytes."""
    result, edge = np.zeros_like(coral), len(coral)
    for k, plane in enumerate(result):
        for (dk, dj, di), turn in _TERMS:
            shift = (-dj * supersteps % edge, -di * supersteps % edge)
            cells = np.roll(coral[(k + dk * supersteps) % edge], shift, (0, 1))
            turn = turn * supersteps % 64
            plane ^= cells << np.uint64(turn) | cells >> np.uint64(-turn % 64)
    return result


def _places(edge, k):
    return np.arange(k * edge**2, (k + 1) * edge**2, dtype=np.uint64).reshape(edge, edge)


def _first_coral(edge, k):
    return stir(stir(_places(edge, k) + np.uint64(1)))


def _rock(edge, k):
    return stir(_first_coral(edge, k)).astype(np.uint32)


def _grow(edge, supersteps):
    """The coral after so many supersteps of growth, and the lines that they printed."""
    coral = np.stack([_first_coral(edge, k) for k in range(edge)])
    parity, tide, silt, lines = int(np.bitwise_xor.reduce(coral, axis=None)), 1, 0, []
    for step in range(1, supersteps + 1):
        silt = _stencil_of_equal_cells(silt) ^ tide
        parity = _stencil_of_equal_cells(parity) ^ tide * (edge % 2)
        tide = _stir_word(parity + step)
        lines += [f"{step}: {tide}"] * (step % 16 == 0)
    for power in range(supersteps.bit_length()):
        if supersteps >> power & 1:
            coral = _leap(coral, 1 << power)
    coral ^= np.uint64(silt)
    return coral, lines


def fields(edge, step):
    """After a superstep that is not the job's last."""
    return {"coral": _grow(edge, step)[0], "rock": np.stack([_rock(edge, k) for k in range(edge)])}


def output(edge, steps):
    coral, lines = _grow(edge, steps - 1)
    planes = (stir(coral[k] + _rock(edge, k) + _places(edge, k)) for k in range(edge))
    return [*lines, f"checksum {sum(int(plane.sum()) for plane in planes) & _WORD}"]
