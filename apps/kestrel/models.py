#!/usr/bin/python3
"""Writes the velocity of a `bellows export` as SEG-Y, which Kestrel's --model can read again."""

import argparse

import h5py
import numpy as np
import segyio


def read_model(path):
    """Velocities by (z, y, x). Those of an HDF5 file are read only as they are indexed."""
    if h5py.is_hdf5(path):
        velocity = h5py.File(path, "r")["velocity"]
        return velocity if velocity.ndim == 3 else velocity[...][:, None]
    with segyio.open(path) as file:
        by_inline = file.sorting == segyio.TraceSortingFormat.INLINE_SORTING
        return segyio.tools.cube(file).transpose((2, 0, 1) if by_inline else (2, 1, 0))


def write_segy(velocity, path, spacing):
    """One trace for each column, with inlines along y. Holds one inline in memory at a time."""
    nz, ny, nx = velocity.shape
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
                    segyio.su.cdpx: round(100 * x * spacing),
                    segyio.su.cdpy: round(100 * y * spacing),
                }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="from `bellows export`")
    parser.add_argument("segy", help="the file to write")
    parser.add_argument("--spacing", type=float, default=10, help="metres between cells")
    args = parser.parse_args()
    write_segy(read_model(args.model), args.segy, args.spacing)


if __name__ == "__main__":
    main()
