#!/usr/bin/python3
"""Times jobs that are far larger than the cache against the same kernels taken a step at a time,
on the same cores and in the same run. Times are ms a superstep. See bench/README.md."""

import argparse
import tempfile
from pathlib import Path

from limits.rig import Rig, Setup
from skewing import SCENARIOS, Size, processor

ROOT = Path(__file__).resolve().parents[1]


def shape(text: str) -> tuple[int, int]:
    nodes, threads = map(int, text.split("x"))
    return nodes, threads


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("names", nargs="+", choices=SCENARIOS)
    add("--mib", type=int, default=Size.mib, help="of state")
    add("--shapes", type=shape, nargs="+", default=[], metavar="NODESxTHREADS")
    add(
        "--steps",
        type=int,
        default=Size.steps,
        help="of a pass, or of a shot; at least 120 for Kestrel",
    )
    add("--bin", type=Path, default=ROOT / "build/bin", metavar="DIR")
    add("--before", type=Path, metavar="DIR", help="another build's programs, to run alternately")
    # --no-saves shows what computing alone costs, and --no-mpi shortens a run. Off, as real jobs
    # save and MPI may be the best rival. Give them to tune a kernel. See journal/skewing.md.
    add("--no-saves", action="store_true", help="instead of the default")
    add("--no-mpi", action="store_true", help="hold kestrel and wave against the plain loop alone")
    asked = parser.parse_args()
    if len({nodes * threads for nodes, threads in asked.shapes}) > 1:
        parser.error("all shapes must have as many threads in all")
    builds = {"now": asked.bin, "before": asked.before}
    setups = [Setup(name, at.resolve(), not asked.no_saves) for name, at in builds.items() if at]
    size = Size(asked.mib, tuple(asked.shapes), asked.steps, not asked.no_mpi)
    print(f"{processor()}; {size.mib} MiB", flush=True)
    for name in asked.names:
        with tempfile.TemporaryDirectory() as folder:
            for line in SCENARIOS[name](Rig(asked.bin.resolve(), Path(folder), setups), size):
                print(name, line, flush=True)


if __name__ == "__main__":
    main()
