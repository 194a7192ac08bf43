"""Times the examples in Python against heat.cpp, as jobs. See docs/python.md.

Usage: run_python.py [BUILD [C++|Numba|NumPy...]].
It prints the median superstep of each run in milliseconds.
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BUILD = Path(sys.argv[1] if len(sys.argv) > 1 else ROOT / "build").resolve()
BELLOWS = BUILD / "bin/bellows"
PROGRAMS: dict[str, list[str | Path]] = {
    "C++": [BUILD / "bin/heat"],
    "Numba": [sys.executable, ROOT / "examples/heat_numba.py"],
    "NumPy": [sys.executable, ROOT / "examples/heat.py"],
}
# The grid's edge, supersteps, nodes and threads.
CASES = [
    (2048, 400, 1, 1),
    (8192, 40, 1, 1),
    (8192, 40, 1, 8),
    (8192, 40, 8, 1),
    (8192, 40, 1, 24),
]


def run(
    program: list[str | Path], size: int, steps: int, nodes: int, threads: int
) -> tuple[float, str]:
    """Gives the time for a superstep, after the first quarter, and the digest."""
    with tempfile.TemporaryDirectory() as folder:
        job = Path(folder) / "job"
        options = ["--nodes", str(nodes), "--threads", str(threads), "--save-every", "1000000"]
        command: list[str | Path] = [
            BELLOWS,
            "run",
            job,
            *options,
            "--",
            *program,
            str(size),
            str(steps),
        ]
        subprocess.run(command, check=True, capture_output=True)
        lines = subprocess.check_output([BELLOWS, "events", job], text=True).splitlines()
    events = [json.loads(line) for line in lines]
    ends = [event["t"] for event in events if event["event"] == "step"][steps // 4 :]
    digest = next(event["digest"] for event in events if event["event"] == "finished")
    return statistics.median(b - a for a, b in zip(ends, ends[10:])) / 10, digest


def main() -> None:
    os.environ["PYTHONPATH"] = str(BUILD / "python")
    subprocess.run([*PROGRAMS["Numba"], "64", "1"], check=True, capture_output=True)
    for case in CASES:
        results = {name: run(PROGRAMS[name], *case) for name in sys.argv[2:] or PROGRAMS}
        if len({digest for _, digest in results.values()}) != 1:
            sys.exit(f"the digests differ: {results}")
        times = ", ".join(f"{name} {1e3 * time:.2f}" for name, (time, _) in results.items())
        print(f"{case[0]}^2 on {case[2]} x {case[3]}: {times}", flush=True)


if __name__ == "__main__":
    main()
