#!/usr/bin/python3
"""Writes the velocity of a `bellows export` as SEG-Y, which Kestrel's --model can read again."""

import argparse

import h5py
import numpy as np
import segyio


def read_model(path):
    """Velocities by (z, y, x). Those of a plain HDF5 cube are read only as they are indexed."""
    if h5py.is_hdf5(path):
        velocity = h5py.File(path, "r")["velocity"]
        if velocity.ndim == 4:
            return velocity[0]  # Every member has the same model.
        return velocity if velocity.ndim == 3 else velocity[...][:, None]
    with segyio.open(path) as file:
        by_inline = file.sorting == segyio.TraceSortingFormat.INLINE_SORTING
        return segyio.tools.cube(file).transpose((2, 0, 1) if by_inline else (2, 1, 0))


def place_of(path):
    """The spacing, and the first cell's x, y and depth. Only an export with coordinates tells."""
    if h5py.is_hdf5(path):
        with h5py.File(path, "r") as file:
            if all(axis in file for axis in "xyz"):
                return float(file["x"][1] - file["x"][0]), [float(file[axis][0]) for axis in "xyz"]
    return 10, [0, 0, 0]


def write_segy(velocity, path, spacing, origin):
    """One trace for each column, with inlines along y. Holds one inline in memory at a time."""
    nz, ny, nx = velocity.shape
    if origin[2] != round(origin[2]) or abs(origin[2]) >= 2**15:
        raise SystemExit(f"SEG-Y cannot say that the model begins at a depth of {origin[2]} m")
    spec = segyio.spec()
    spec.format = segyio.SegySampleFormat.IEEE_FLOAT_4_BYTE
    spec.sorting = segyio.TraceSortingFormat.INLINE_SORTING
    spec.ilines, spec.xlines = range(1, ny + 1), range(1, nx + 1)
    spec.samples = np.arange(nz) * spacing
    with segyio.create(path, spec) as file:
        for y in range(ny):
            for x, column in enumerate(np.ascontiguousarray(velocity[:, y, :].T, np.float32)):
                file.trace[y * nx + x] = column
                file.header[y * nx + x] = {
                    segyio.su.iline: y + 1,
                    segyio.su.xline: x + 1,
                    segyio.su.scalco: -100,
                    segyio.su.cdpx: round(100 * (origin[0] + x * spacing)),
                    segyio.su.cdpy: round(100 * (origin[1] + y * spacing)),
                    segyio.su.delrt: round(origin[2]),
                }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="from `bellows export`")
    parser.add_argument("segy", help="the file to write")
    parser.add_argument("--spacing", type=float, help="metres between cells [by the export, or 10]")
    args = parser.parse_args()
    spacing, origin = place_of(args.model)
    write_segy(read_model(args.model), args.segy, args.spacing or spacing, origin)


if __name__ == "__main__":
    main()
