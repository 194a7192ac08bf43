#!/usr/bin/python3
"""Times examples/elastic against its MPI twin, on this machine, with real compute.

Both get the same cores. Bellows has its default settings, saves included. Every timed answer is
compared with the twin's, to the bit. Prints a line for each run. See docs/c-and-fortran.md.
"""

import argparse
import json
import re
import tempfile
from pathlib import Path

import h5py
from flow import ROOT, run

EXCHANGES = 2  # In a time step.


def compare(programs, nodes, threads, options, arguments, folder):
    """Gives the seconds that the twin's loop took, and Bellows's."""
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
    twin = run(*mpirun, "-n", nodes * threads, programs / "elastic-mpi", *arguments, cwd=folder)
    bellows, job = programs / "bellows", folder / "job"
    size = ["--nodes", nodes, "--threads", threads]
    run(bellows, "run", job, *size, *options, "--", programs / "elastic", *arguments)
    events = [json.loads(line) for line in run(bellows, "events", job).stdout.splitlines()]
    times = [event["t"] for event in events if event["event"] in ("started", "step")]
    with h5py.File(next(job.glob("snapshots/*.h5"))) as file:
        if file["vz"][...].tobytes() != next(folder.glob("vz-*.raw")).read_bytes():
            raise SystemExit("the answers differ")
    return float(re.search(r"the loop took (\S+) s", twin.stderr)[1]), times[-1] - times[0]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("shapes", nargs="*", default=["1x8", "2x4", "8x1"], metavar="NODESxTHREADS")
    add("--cells", type=int, default=2_500_000, help="for each core; about 10 ms an exchange")
    add("--steps", type=int, default=300)
    add("--repeats", type=int, default=1)
    add("--tile", help="in place of the default")
    add("--bin", type=Path, default=ROOT / "build/bin", metavar="DIR")
    asked = parser.parse_args()
    options = ["--tile", asked.tile] if asked.tile else []
    for shape in asked.shapes * asked.repeats:
        nodes, threads = map(int, shape.split("x"))
        size = round((asked.cells * nodes * threads) ** (1 / 3))
        arguments = [size, size, size, asked.steps, asked.steps]
        with tempfile.TemporaryDirectory() as name:
            twin_s, own_s = compare(
                asked.bin.resolve(), nodes, threads, options, arguments, Path(name)
            )
        print(
            f"elastic {shape} bellows size={size} tile={asked.tile or 'default'}"
            f" exchange_ms={1000 * twin_s / asked.steps / EXCHANGES:.1f}"
            f" mpi_s={twin_s:.2f} bellows_s={own_s:.2f} speed={twin_s / own_s:.3f}",
            flush=True,
        )


if __name__ == "__main__":
    main()
