"""Input files for Kestrel, and the wave equation's known solution in a uniform medium."""

import os
import subprocess

import h5py
import numpy as np
import segyio

from .programs import program

SPACING_M = 10


def run_alone(*words, **environment):
    command = program(*words)
    return subprocess.run(command, capture_output=True, text=True, env=os.environ | environment)


def output_of(*words, **environment):
    result = run_alone(*words, **environment)
    assert result.returncode == 0, result.stderr
    return result.stdout


def refusal_of(*words):
    """The one line with which a program fails."""
    result = run_alone(*words)
    assert result.returncode == 1 and len(result.stderr.splitlines()) == 1, result
    return result.stderr


def arrival(distance_m, time_s, velocity, hz):
    """The pressure from a point source that is a Ricker wavelet peaking 1.5 periods in."""
    square = (np.pi * (hz * (time_s - distance_m / velocity) - 1.5)) ** 2
    return (1 - 2 * square) * np.exp(-square) / (4 * np.pi * distance_m / SPACING_M)


def line_arrival(distance_m, time_s, velocity, hz):
    """The same in two dimensions: the sum over a line of such sources, one in each cell."""
    across_m = SPACING_M * np.arange(-400, 401)
    return sum(arrival(np.hypot(distance_m, y), time_s, velocity, hz) for y in across_m)


def write_model(path, velocity):
    """`velocity` is indexed by (z, y, x). The suffix picks HDF5 or SEG-Y."""
    velocity = np.asarray(velocity, np.float32)
    if path.suffix == ".h5":
        with h5py.File(path, "w") as file:
            file["velocity"] = velocity
    else:
        cube = np.ascontiguousarray(velocity.transpose(1, 2, 0))
        segyio.tools.from_array3D(str(path), cube, format=5, dt=1000 * SPACING_M)
    return path


def write_shots(path, source, receiver, traces, interval_s):
    """`source` and `receiver` have a row of metres for each trace."""
    traces = np.asarray(traces, np.float32)
    if path.suffix == ".h5":
        with h5py.File(path, "w") as file:
            file.update(source=source, receiver=receiver, traces=traces, interval=interval_s)
        return path
    spec = segyio.spec()
    spec.format, spec.tracecount = 5, len(traces)
    spec.samples = np.arange(traces.shape[1]) * interval_s * 1000
    su = segyio.su
    with segyio.create(str(path), spec) as file:
        for n, ((sx, sy, sz), (gx, gy, gz)) in enumerate(zip(source, receiver)):
            across = {su.sx: sx, su.sy: sy, su.gx: gx, su.gy: gy}
            file.trace[n] = traces[n]
            file.header[n] = {key: round(100 * metres) for key, metres in across.items()} | {
                su.scalco: -100,
                su.scalel: 10,
                su.sdepth: round(sz / 10),
                su.gelev: round(-gz / 10),
            }
    return path


def write_uniform_shots(path, sources, receivers, velocity, hz, duration_s):
    """What each of `receivers` would hear of each of `sources`, which are given as cells."""
    source = np.repeat(sources, len(receivers), axis=0) * SPACING_M
    receiver = np.tile(receivers, (len(sources), 1)) * SPACING_M
    distance_m = np.linalg.norm(source - receiver, axis=1, keepdims=True)
    interval_s = 0.002
    traces = arrival(distance_m, np.arange(0, duration_s, interval_s), velocity, hz)
    return write_shots(path, source, receiver, traces, interval_s)
