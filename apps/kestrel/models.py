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
    return read_segy(path)


def read_segy(path):
    """A cube or a 2-D line, laid out as Kestrel does: by its coordinates, or else by its lines."""
    su = segyio.su
    with open_segy(path) as file:
        traces = file.trace.raw[:]

        def first_that_varies(*pairs):
            columns = (np.array([file.attributes(byte)[:] for byte in pair]) for pair in pairs)
            return next((pair for pair in columns if np.ptp(pair, axis=1).any()), None)

        lines = first_that_varies((su.xline, su.iline), (su.cdp, su.fldr))
        places = first_that_varies((su.cdpx, su.cdpy), (su.sx, su.sy), (su.gx, su.gy))
    count = len(traces)
    lines = np.array([np.arange(count), np.zeros(count)]) if lines is None else lines
    slow = int(lines[1, 1] == lines[1, 0])
    length = np.count_nonzero(lines[slow] == lines[slow, 0])
    length = count if length == 1 else length
    order = np.arange(count).reshape(-1, length)
    x, y = (lines if places is None else places).astype(float)
    if length < count and abs(y[length - 1] - y[0]) > abs(x[length - 1] - x[0]):
        order = order.T
    order = order[:, ::-1] if x[order[0, -1]] < x[order[0, 0]] else order
    order = order[::-1] if y[order[-1, 0]] < y[order[0, 0]] else order
    return traces[order].transpose(2, 0, 1)


def open_segy(path):
    with open(path, "rb") as file:
        is_big = file.read(3226)[3224] == 0  # The high byte of the samples' format.
    return segyio.open(path, ignore_geometry=True, endian="big" if is_big else "little")


def place_of(path):
    """The spacing, and the first cell's x, y and depth. Only an export with coordinates tells."""
    if h5py.is_hdf5(path):
        with h5py.File(path, "r") as file:
            if all(axis in file for axis in "xyz"):
                return float(file["x"][1] - file["x"][0]), [float(file[axis][0]) for axis in "xyz"]
    return None, None


def write_segy(velocity, path, spacing, origin):
    """One trace for each column, with inlines along y. Holds one inline in memory at a time."""
    nz, ny, nx = velocity.shape
    if origin[2] != round(origin[2]) or abs(origin[2]) >= 2**15:
        raise SystemExit(f"SEG-Y cannot say that the model begins at a depth of {origin[2]} m")
    # Coordinates have 32 bits, so far from the equator they cannot all be in millimetres.
    farthest = max(abs(origin[0]) + nx * spacing, abs(origin[1]) + ny * spacing)
    scale = next(scale for scale in (1000, 100, 10, 1) if farthest * scale < 2**31)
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
                    segyio.su.scalco: -scale,
                    segyio.su.cdpx: round(scale * (origin[0] + x * spacing)),
                    segyio.su.cdpy: round(scale * (origin[1] + y * spacing)),
                    segyio.su.delrt: round(origin[2]),
                }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="from `bellows export`")
    parser.add_argument("segy", help="the file to write")
    parser.add_argument("--spacing", type=float, help="metres between cells [by the export]")
    parser.add_argument("--origin", help="X,Y,Z of the first cell, in metres [by the export]")
    args = parser.parse_args()
    spacing, origin = place_of(args.model)
    spacing = args.spacing or spacing
    origin = [float(metres) for metres in args.origin.split(",")] if args.origin else origin
    if spacing is None or origin is None:
        raise SystemExit(
            f"{args.model} does not say where its cells lie; give the --spacing and --origin=X,Y,Z "
            "of the job that made it"
        )
    write_segy(read_model(args.model), args.segy, spacing, origin)


if __name__ == "__main__":
    main()
