#!/usr/bin/python3
"""Measures what a node costs when it has next to nothing to do, in real jobs of several sizes.

Each job is on loopback, with 4 s supersteps and saves on. Most of its nodes own one tile of 10 kB,
and the others are spare. Prints a line of JSON for each size. See docs/scale.md.
"""

import argparse
import json
import statistics
import tempfile
import time
from pathlib import Path

from harness.processes import Process, RunFailed, output_of

ROOT = Path(__file__).resolve().parent.parent
TILE_SIDE = 8
CELL_BYTES = 20
SUPERSTEP_S = 4
STEPS_TO_SETTLE = 4
MEASURED_S = 32


def cpu_s(pid):
    threads = Path(f"/proc/{pid}/task").iterdir()
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1e9


def private_mib(pid):
    lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith("Private_")) / 1024


def start(bellows, program, job, nodes):
    across = int((nodes - 1) ** (1 / 3))
    state_mib = (across * TILE_SIDE) ** 3 * CELL_BYTES / 2**20
    options = ["--nodes", nodes, "--tile", ",".join([str(TILE_SIDE)] * 3)]
    arguments = ["--state-mib", state_mib, "--steps", 1000, "--pace", SUPERSTEP_S * across**3]
    output_of(list(map(str, [bellows, "create", job, *options, "--", program, *arguments])))
    commands = [[bellows, "ledger", job, "--listen", "127.0.0.1"]] + [
        [bellows, "node", job, "--name", f"n{i}", "--host-id", f"host{i}"]
        + ["--listen", "127.0.0.1", "--threads", "1"]
        for i in range(nodes)
    ]
    return [Process(command, job.parent / "log") for command in commands]


def settled_status(bellows, job):
    for _ in range(120):
        time.sleep(1)
        status = json.loads(output_of([bellows, "status", job, "--json"]))
        if status["step"] >= STEPS_TO_SETTLE:
            return status
    raise RunFailed("the job did not get going")


def measure(status):
    def role(node):
        if node["name"] == status["coordinator"]:
            return "coordinator"
        return "one_tile" if node["tiles"] else "spare"

    before = [cpu_s(node["pid"]) for node in status["nodes"]]
    time.sleep(MEASURED_S)
    samples = {}
    for node, began in zip(status["nodes"], before):
        share = 100 * (cpu_s(node["pid"]) - began) / MEASURED_S
        samples.setdefault(role(node), []).append((share, private_mib(node["pid"])))
    return {
        name: {
            what: {"median": round(statistics.median(values), 2), "most": round(max(values), 2)}
            for what, values in zip(("cpu_percent", "private_mib"), zip(*some))
        }
        for name, some in samples.items()
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", nargs="*", type=int, default=[16, 64, 256, 1000], metavar="NODES")
    parser.add_argument("--bin", type=Path, default=ROOT / "build/bin", metavar="DIR")
    arguments = parser.parse_args()
    bellows, program = (arguments.bin.resolve() / name for name in ("bellows", "wave"))
    for nodes in arguments.sizes:
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
            job = Path(folder) / "job"
            processes = start(bellows, program, job, nodes)
            try:
                figures = measure(settled_status(bellows, job))
            finally:
                for process in processes:
                    process.kill()
        print(json.dumps({"nodes": nodes, **figures}), flush=True)


if __name__ == "__main__":
    main()
