#!/usr/bin/python3
"""Times examples/flow against its MPI twin, on this machine, with real compute.

Both get the same cores. Bellows has its default settings, saves included. Every timed answer is
compared with the twin's, to the bit. Prints a line for each run. See docs/porting.md.
"""

import argparse
import json
import re
import subprocess
import tempfile
from pathlib import Path

import h5py
import numpy as np

ROOT = Path(__file__).resolve().parent.parent
STAGES = 3
SNAPSHOTS = 3  # The last comes after the timed part.


def run(*command, **more):
    return subprocess.run(
        list(map(str, command)), check=True, capture_output=True, text=True, **more
    )


def time_twin(programs, ranks, arguments, folder):
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", ranks]
    said = run(*mpirun, programs / "flow-mpi", *arguments, cwd=folder).stderr
    last = folder / f"flow-{arguments[1]}.raw"
    return float(re.search(r"the loop took (\S+) s", said)[1]), np.fromfile(last)


def time_bellows(programs, nodes, threads, options, arguments, folder):
    bellows, job = programs / "bellows", folder / "job"
    size = ["--nodes", nodes, "--threads", threads]
    run(bellows, "run", job, *size, *options, "--", programs / "flow", *arguments)
    events = [json.loads(line) for line in run(bellows, "events", job).stdout.splitlines()]
    times = [event["t"] for event in events if event["event"] in ("started", "step")]
    run(bellows, "export", job, folder / "last.h5")
    with h5py.File(folder / "last.h5") as file:
        return times[-1] - times[0], file["state"][...].ravel()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("shapes", nargs="*", default=["1x8", "2x4", "8x1"], metavar="NODESxTHREADS")
    add("--cells", type=int, default=200_000, help="for each core; this gives about 10 ms a stage")
    add("--steps", type=int, default=300, help=f"a multiple of {SNAPSHOTS}")
    add("--repeats", type=int, default=1)
    add("--tile", help="in place of the default")
    add("--bin", type=Path, default=ROOT / "build/bin", metavar="DIR")
    asked = parser.parse_args()
    programs, options = asked.bin.resolve(), ["--tile", asked.tile] if asked.tile else []
    for shape in asked.shapes * asked.repeats:
        nodes, threads = map(int, shape.split("x"))
        size = round((asked.cells * nodes * threads) ** 0.5)
        arguments = [size, asked.steps, asked.steps // SNAPSHOTS]
        with tempfile.TemporaryDirectory() as name:
            twin_s, expected = time_twin(programs, nodes * threads, arguments, Path(name))
            own_s, found = time_bellows(programs, nodes, threads, options, arguments, Path(name))
        if found.tobytes() != expected.tobytes():
            raise SystemExit(f"{shape}: the answers differ")
        print(
            f"flow {shape} bellows size={size} tile={asked.tile or 'default'}"
            f" stage_ms={1000 * twin_s / asked.steps / STAGES:.1f}"
            f" mpi_s={twin_s:.2f} bellows_s={own_s:.2f} speed={twin_s / own_s:.3f}",
            flush=True,
        )


if __name__ == "__main__":
    main()
