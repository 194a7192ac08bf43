#!/usr/bin/python3
"""Times `bellows export` of a Kestrel job with more and more writers, on this machine.

Each process has one core, which stands for its machine. Every file is compared with the first.
Prints a line for each run. See journal/snapshots.md.
"""

import argparse
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CORES = sorted(os.sched_getaffinity(0))


def run(*command):
    return subprocess.run(list(map(str, command)), check=True, capture_output=True, text=True)


def launcher(cores):
    return f"""sh -c 'for core in {" ".join(map(str, cores))}; do
                        taskset -c $core "$@" & done; wait' sh"""


def export(bellows, job, out, *options):
    """Gives the figures of one export."""
    began = time.time()
    said = run("taskset", "-c", CORES[0], bellows, "export", job, out, *options).stdout
    ended = time.time()
    others = re.search(r"wrote (\d+)%", said)
    rate = out.stat().st_size / (ended - began) / 1e6
    return f"{ended - began:5.1f} s {rate:5.0f} MB/s, {others[1] if others else 0}% by others"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("processes", nargs="*", type=int, default=[1, 2, 4, 8])
    add("--state-mib", type=int, default=2048)
    add("--repeats", type=int, default=3)
    add("--folder", help="for the job and the files, if not the temporary one")
    add("--bin", type=Path, default=ROOT / "build/bin", metavar="DIR")
    asked = parser.parse_args()
    bellows = asked.bin / "bellows"
    kestrel = [asked.bin / "kestrel", "--state-mib", asked.state_mib, "--noise", 1, "--steps", 2]
    with tempfile.TemporaryDirectory(dir=asked.folder) as folder:
        job, first, out = (Path(folder) / name for name in ("job", "first.h5", "out.h5"))
        run(bellows, "run", job, "--nodes", 4, "--", *kestrel)
        run(bellows, "export", job, first)
        for processes in asked.processes * asked.repeats:
            options = ["--with", launcher(CORES[1:processes])] if processes > 1 else []
            figures = export(bellows, job, out, *options)
            run("cmp", first, out)
            out.unlink()
            print(f"{processes} processes: {figures}, exact", flush=True)


if __name__ == "__main__":
    main()
