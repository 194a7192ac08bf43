"""What a SEG-Y file says of itself is honoured or refused, and what it cannot say is asked for."""

import struct

import numpy as np
import pytest
import segyio
from harness.seismic import output_of, refusal_of, write_model, write_uniform_shots

NZ, NY, NX = 11, 9, 10
CUBE = np.random.default_rng(3).integers(50, 90, (NZ, NY, NX)) * 32.0
TYPES = {1: "f4", 2: "i4", 3: "i2", 5: "f4", 6: "f8", 7: "i4", 8: "i1", 9: "i8"}
TYPES |= {10: "u4", 11: "u2", 12: "u8", 15: "u4", 16: "u1"}
BY_INLINE = [(x, y) for y in range(NY) for x in range(NX)]


def fields(**values):
    return {getattr(segyio.su, name): value for name, value in values.items()}


def by_segyio(header=lambda x, y: {}, cube=CUBE, order=BY_INLINE, binary=None, **options):
    def write(path):
        spec = segyio.spec()
        spec.format, spec.tracecount, spec.samples = 5, len(order), np.arange(NZ) * 10
        vars(spec).update(options)
        with segyio.create(str(path), spec) as file:
            for n, (x, y) in enumerate(order):
                file.header[n] = fields(iline=100 + 2 * y, xline=7 + x) | fields(**header(x, y))
                file.trace[n] = cube[:, y, x].astype(TYPES[spec.format])
            file.bin.update(**binary or {})

    return write


def packed(size, order, values):
    block = bytearray(size)
    for (position, letter), value in values.items():
        struct.pack_into(order + letter, block, position - 1, value)
    return block


def by_hand(code=5, order=">", binary=None, texts=(), second=None, trailer=b""):
    """For what segyio 1.8 cannot write. Fields are {(first byte, letter of struct): value}."""

    def write(path):
        head = {(3217, "H"): 10_000, (3221, "H"): NZ, (3225, "h"): code, (3501, "B"): 2}
        head[3513, "Q"] = NX * NY
        content = packed(3600, order, head | (binary or {})) + b"".join(texts)
        for x, y in BY_INLINE:
            content += packed(240, order, {(189, "i"): y, (193, "i"): x, (169, "h"): -5})
            if second:
                content += packed(240, order, second(x, y) | {(233, "8s"): b"SEG00001"})
            samples = (CUBE[:, y, x] / 32).astype(order + TYPES[code]).view("u1").reshape(NZ, -1)
            if code in (7, 15):
                samples = samples[:, 1:] if order == ">" else samples[:, :3]
            content += samples.tobytes()
        path.write_bytes(content + trailer)

    return write


def texts(encoding):
    return [text.ljust(3200).encode(encoding) for text in ("((Notes))", "((SEG: EndText))")]


def placed(place, scalar=1, **options):
    def header(x, y):
        east, north = place(x, y)
        return dict(cdpx=round(east), cdpy=round(north), scalco=scalar)

    return by_segyio(header, **options)


def spaced(metres, scalar=1, **options):
    stored = metres / scalar if scalar > 0 else metres * -scalar
    options.setdefault("samples", np.arange(NZ) * metres)
    return placed(lambda x, y: (43_100 + stored * x, 67_010 + stored * y), scalar, **options)


def from_array(path):
    segyio.tools.from_array3D(str(path), np.float32(CUBE).transpose(1, 2, 0).copy())


ONE_MORE_HEADER = {(3507, "I"): 1}
TO_AND_FRO = [(NX - 1 - x if y % 2 else x, y) for x, y in BY_INLINE]
IN_FEET = spaced(25, binary={"mfeet": 2})
UNCOUNTED_FROM_ZERO = by_segyio(
    lambda x, y: dict(iline=y, xline=x, cdp=1 + x + NX * y), binary={"ntrpr": 0, "nart": 0}
)

# A writer, Kestrel's options, and the spacing that it should come to.
SAME = {
    **{
        f"segyio, format {code}, {end}": (by_segyio(format=code, endian=end), (), 10)
        for code in (1, 2, 5)
        for end in ("big", "little")
    },
    **{f"format {n}{end}": (by_hand(n, end), (), 10) for n in TYPES if n > 2 for end in "<>"},
    "extended texts": (by_segyio(ext_headers=2), (), 10),
    "uncounted texts": (by_hand(binary={(3505, "h"): -1}, texts=texts("cp037")), (), 10),
    "uncounted ascii": (by_hand(binary={(3505, "h"): -1}, texts=texts("ascii")), (), 10),
    "offset of traces": (by_hand(binary={(3521, "Q"): 3700}, texts=[bytes(100)]), (), 10),
    "blanks": (by_hand(binary={(3261, "340s"): b"\x40" * 340}), ("--grid", "10,9,11"), 10),
    "trailer": (by_hand(binary={(3529, "i"): 1}, trailer=bytes(3200)), (), 10),
    "second header": (by_hand(binary=ONE_MORE_HEADER, second=lambda x, y: {}), (), 10),
    "positions as doubles": (
        by_hand(
            binary=ONE_MORE_HEADER | {(3273, "d"): 6.25},
            second=lambda x, y: {(161, "d"): 1e6 + 6.25 * x, (169, "d"): 1e6 + 6.25 * y},
        ),
        (),
        6.25,
    ),
    "by crossline": (by_segyio(order=sorted(BY_INLINE)), (), 10),
    "old line numbers": (by_segyio(lambda x, y: dict(iline=0, xline=0, fldr=y, cdp=x)), (), 10),
    "lines from zero": (by_segyio(lambda x, y: dict(iline=y, xline=x, cdp=1 + x + NX * y)), (), 10),
    "spare bytes in use": (
        by_segyio(
            lambda x, y: dict(
                cdpx=1 << 30, iline=1 << 30, xline=0, fldr=y, cdp=x, sx=90 - 10 * x, sy=10 * y
            ),
            cube=CUBE[..., ::-1],
        ),
        (),
        10,
    ),
    "a midpoint at zero": (by_segyio(lambda x, y: dict(cdpx=10 * x, cdpy=10 * y, sx=500)), (), 10),
    "interval in metres": (spaced(25, binary={"hdt": 25}), (), 25),
    "interval over 16 bits": (spaced(100), (), 100),
    "rounded positions": (spaced(12.5), (), 12.5),
    "divisor": (spaced(12.5, -100), (), 12.5),
    "multiplier": (spaced(50, 10), (), 50),
    "from the far corner": (spaced(10, order=BY_INLINE[::-1]), (), 10),
    "mirrored": (placed(lambda x, y: (90 - 10 * x, 10 * y), cube=CUBE[..., ::-1]), (), 10),
    "inlines along x": (
        by_segyio(lambda x, y: dict(iline=x + 1, xline=y + 1, sx=10 * x, sy=10 * y)),
        (),
        10,
    ),
    "feet": (IN_FEET, ("--velocity-unit", "m/s"), 7.62),
    "bare array": (from_array, ("--spacing", 20), 20),
    "overruled": (spaced(25), ("--spacing", 20, "--ignore-coordinates"), 20),
    "uncounted": (by_hand(binary={(3513, "Q"): 0}), ("--grid", "10,9,11"), 10),
    "uncounted, from zero": (UNCOUNTED_FROM_ZERO, (), 10),
    "part of a larger file": (by_segyio(binary={"ntrpr": 999}), ("--grid", "10,9,11"), 10),
}

REFUSED = {
    "bare array": (from_array, (), "with --spacing"),
    "depths alone": (by_segyio(binary={"hdt": 25_000}), (), "with --spacing"),
    "other depths": (by_hand(binary={(3217, "H"): 4000}), ("--spacing", 10), "4 m in depth"),
    "no cubes": (spaced(25, binary={"hdt": 4000}), (), "25 m in x, 25 m in y, 4 m in depth"),
    "other spacing": (spaced(25), ("--spacing", 10), "but --spacing is 10"),
    "rotated": (placed(lambda x, y: (8 * x - 6 * y, 6 * x + 8 * y)), (), "rotated by 36.9"),
    "to and fro": (spaced(10, order=TO_AND_FRO), (), "sorted by inline or crossline"),
    "to and fro, even": (spaced(10, order=TO_AND_FRO[: 8 * NX]), (), "sorted by inline"),
    "uneven": (placed(lambda x, y: (10 * x + 6 * (x == 4), 10 * y)), (), "not evenly spaced"),
    "degrees": (by_segyio(lambda x, y: dict(cdpx=10 * x, cdpy=10 * y, counit=3)), (), "degrees"),
    "feet": (IN_FEET, (), "--velocity-unit ft/s"),
    "one line": (by_segyio(order=BY_INLINE[:NX]), (), "2-D"),
    "ragged outline": (by_segyio(order=BY_INLINE[3:]), (), "not a whole cube"),
    "no lines": (by_segyio(lambda x, y: dict(iline=0, xline=0)), (), "bytes 189 and 193"),
    "dead trace": (by_segyio(lambda x, y: dict(trid=1 + (x == 4))), (), "dead"),
    "fixed point": (by_hand(binary={(3225, "h"): 4}), (), "sample format 4"),
    "swapped pairs": (by_hand(binary={(3297, "I"): 0x02010403}), (), "swapped in pairs"),
}


@pytest.mark.parametrize("case", SAME)
def test_a_model_gives_what_a_plain_one_does(tmp_path, case):
    write, options, spacing = SAME[case]
    write(tmp_path / "model.sgy")
    plain = write_model(tmp_path / "plain.h5", CUBE)
    expected = output_of("kestrel", "--steps", 2, "--model", plain, "--spacing", spacing)
    assert (
        output_of("kestrel", "--steps", 2, "--model", tmp_path / "model.sgy", *options) == expected
    )


@pytest.mark.parametrize("case", REFUSED)
def test_a_whole_model_is_refused_for_the_true_cause(tmp_path, case):
    write, options, cause = REFUSED[case]
    write(tmp_path / "model.sgy")
    said = refusal_of("kestrel", "--steps", 2, "--model", tmp_path / "model.sgy", *options)
    assert cause in said and "truncated" not in said


def test_revision_2_counts_its_traces(tmp_path):
    by_hand(binary={(3513, "Q"): NX * (NY + 1)})(tmp_path / "model.sgy")
    assert "truncated" in refusal_of("kestrel", "--steps", 2, "--model", tmp_path / "model.sgy")


class Survey:
    """Three shots of three traces in SEG-Y, to be edited."""

    def __init__(self, folder):
        sources, receivers = [(2, 3, 4), (3, 6, 2), (2, 2, 8)], [(7, 6, 2), (7, 2, 8), (6, 5, 7)]
        self.path = write_uniform_shots(folder / "shots.sgy", sources, receivers, 2e3, 20, 0.2)
        model = write_model(folder / "model.h5", CUBE)
        self.command = "kestrel", "--model", model, "--observed", self.path, "--steps", 2

    def open(self):
        return segyio.open(self.path, "r+", ignore_geometry=True)

    def lose(self, traces):
        self.path.write_bytes(self.path.read_bytes()[: -traces * (240 + 4 * 100)])


@pytest.fixture
def survey(tmp_path):
    return Survey(tmp_path)


@pytest.mark.sanitize
def test_shots_in_feet_and_with_weights_are_converted(survey):
    expected = output_of(*survey.command)
    with survey.open() as file:
        file.bin.update(mfeet=2)
        for n, header in enumerate(file.header):
            scales = fields(sx=1, sy=1, gx=1, gy=1, sdepth=100, gelev=100)
            in_feet = {key: round(header[key] * scale / 0.3048) for key, scale in scales.items()}
            header.update(in_feet | fields(scalel=-10, trwf=n))
            file.trace[n] = file.trace[n] * 2**n
    assert output_of(*survey.command) == expected


def test_revision_2_gives_a_receivers_depth_below_its_surface(survey):
    expected = output_of(*survey.command)
    with survey.open() as file:
        for header in file.header:
            scalar = header[segyio.su.scalel]
            per_metre = -scalar if scalar < 0 else 1 / (scalar or 1)
            header.update(fields(gelev=header[segyio.su.gelev] + round(20 * per_metre)))
    content, length = survey.path.read_bytes(), 240 + 4 * 100
    second = packed(240, ">", {(41, "d"): 20, (233, "8s"): b"SEG00001"})
    parts = [content[:3500], packed(3600, ">", {(3501, "B"): 2} | ONE_MORE_HEADER)[3500:]]
    for at in range(3600, len(content), length):
        parts += content[at : at + 240], second, content[at + 240 : at + length]
    survey.path.write_bytes(b"".join(parts))
    assert output_of(*survey.command) == expected


def test_samples_from_before_the_shot_are_left_out(survey):
    expected = output_of(*survey.command, "--duration", 0.19)
    with survey.open() as file:
        file.header[4].update(fields(delrt=-6))
        file.trace[4] = np.roll(file.trace[4], 3)
    assert output_of(*survey.command, "--duration", 0.19) == expected


def test_a_dead_trace_is_left_out(survey):
    with survey.open() as file:
        file.header[8].update(fields(trid=2))
    with_dead = output_of(*survey.command)
    survey.lose(1)
    assert "truncated" in refusal_of(*survey.command, "--shots", 3)
    assert output_of(*survey.command, "--trace-count", 8) == with_dead


def test_traces_of_several_lengths_are_not_called_truncated(survey):
    with survey.open() as file:
        file.header[8].update(fields(ns=101))
    survey.path.write_bytes(survey.path.read_bytes() + bytes(4))
    assert "sample count of 100, but of 101 in trace 8" in refusal_of(*survey.command)


@pytest.mark.parametrize("in_ensemble", [0, 3])
@pytest.mark.parametrize("lost", [1, 3, 6])
def test_shots_that_no_header_counts_are_counted_by_the_user(survey, in_ensemble, lost):
    expected = output_of(*survey.command)
    with survey.open() as file:
        file.bin.update(ntrpr=in_ensemble, nart=0)
    assert "give --shots 3" in refusal_of(*survey.command)
    assert output_of(*survey.command, "--shots", 3) == expected
    survey.lose(lost)
    assert "does not count its traces" in refusal_of(*survey.command)
    cause = "and 2 in the last" if lost == 1 else "truncated"
    assert cause in refusal_of(*survey.command, "--shots", 3)
    assert "truncated" in refusal_of(*survey.command, "--trace-count", 9)
