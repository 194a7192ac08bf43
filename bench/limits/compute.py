#!/usr/bin/python3
"""What the runtime costs a job at rest. Each figure is held against its limit in the same run, with
real compute and encryption, on loopback. See docs/benchmarks.md."""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
KESTREL_GRID = (464, 458, 459)  # 4 GiB.


def output_of(command, **variables):
    command = list(map(str, command))
    done = subprocess.run(command, env=os.environ | variables, capture_output=True, text=True)
    if done.returncode != 0:
        sys.exit(f"{' '.join(command)} failed: {done.stderr.strip()}")
    return done.stdout


@dataclass
class Bench:
    bin: Path
    folder: Path
    job_options: list

    def cores(self, first, count):
        usable = sorted(os.sched_getaffinity(0))
        if first + count > len(usable):
            sys.exit(f"this needs {first + count} cores, and there are {len(usable)}")
        return ",".join(map(str, usable[first : first + count]))

    def job(self, nodes, threads, command, *options):
        """Gives the events. Each node has a core for each thread, and no other."""
        with tempfile.TemporaryDirectory(dir=self.folder) as folder:
            bellows, job = self.bin / "bellows", f"{folder}/job"
            create = [bellows, "create", job, "--nodes", nodes, *options, *self.job_options]
            output_of([*create, "--", self.bin / command[0], *command[1:]])
            quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
            started = [subprocess.Popen([bellows, "ledger", job], **quiet)]
            try:
                for n in range(nodes):
                    node = ["taskset", "-c", self.cores(n * threads, threads), bellows, "node", job]
                    node += ["--host-id", f"host{n}", "--threads", str(threads)]
                    started.append(subprocess.Popen(node, **quiet))
                if any(node.wait(timeout=900) for node in started[1:]):
                    sys.exit(f"a node of {command} failed")
            finally:
                for process in started:
                    process.terminate()
                    process.wait()
            return [json.loads(line) for line in output_of([bellows, "events", job]).splitlines()]


def field_of(events, kind, name):
    return [event[name] for event in events if event["event"] == kind]


def step_times(events, steps):
    """The mean and the median over the last four fifths of the first `steps`."""
    ends = field_of(events, "step", "t")[steps // 5 : steps]
    each = [b - a for a, b in zip(ends, ends[1:])]
    return statistics.mean(each), statistics.median(each)


def check(what, got, expected):
    if got != expected:
        sys.exit(f"{what} gave {got}, not {expected}")


def against(limit_s, times):
    mean, median = times
    return (
        f"limit {1e3 * limit_s:.3g} ms, mean {1e3 * mean:.3g} ms = {limit_s / mean:.0%}, "
        f"median {limit_s / median:.0%}"
    )


def kestrel_command(folder, steps):
    """With observed data, so that Kestrel begins with its forward pass."""
    import h5py

    middle = [10.0 * side / 2 for side in KESTREL_GRID]
    receiver = [middle[0] + 200, *middle[1:]]
    path = folder / "survey.h5"
    with h5py.File(path, "w") as file:
        file.update(source=[middle], receiver=[receiver], traces=[[0.0] * 2000], interval=0.002)
        file.create_dataset("velocity", KESTREL_GRID[::-1], "f4", fillvalue=2000)
    return ["kestrel", "--model", path, "--observed", path, "--steps", steps]


def kestrel_forward(bench, steps=50):
    """Kestrel's forward pass, 4 GiB on 8 cores as 1 node and as 4, against a plain blocked loop"""
    command = kestrel_command(bench.folder, steps)
    plain = ["taskset", "-c", bench.cores(0, 8), bench.bin / "plain-forward", *KESTREL_GRID, 7]
    limit_s = float(output_of(plain, OMP_NUM_THREADS="8").split()[0])
    digests = []
    for nodes in (1, 4):
        events = bench.job(nodes, 8 // nodes, command)
        digests += field_of(events, "finished", "digest")
        yield f"kestrel {nodes}x{8 // nodes}: {against(limit_s, step_times(events, steps))}"
    check("4 nodes", digests[1:], digests[:1])


def plate_with_mpi(bench, *arguments):
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
    ranks = [
        ["-np", 1, "taskset", "-c", bench.cores(n, 1), bench.bin / "plate-mpi", *arguments, ":"]
        for n in range(4)
    ]
    seconds, checksum = output_of([*mpirun, *sum(ranks, [])[:-1]]).split()
    return float(seconds), checksum


def light_stencil(bench):
    """A five-point stencil on 4 nodes against MPI over shared memory, at 100, 10 and 1 ms a step"""
    for step_s, steps in ((0.1, 30), (0.01, 300), (0.001, 2000)):
        side = round(70_000 * step_s**0.5)
        for _ in range(2):
            side = round(side * (step_s / plate_with_mpi(bench, side, steps // 6)[0]) ** 0.5)
        for kind in ([], ["reducing"]):
            limit_s, checksum = plate_with_mpi(bench, side, steps, *kind)
            events = bench.job(4, 1, ["plate", side, steps, *kind])
            check("the plate", field_of(events, "output", "text"), [checksum])
            name = " ".join(["plate", str(side), *kind])
            yield f"{name}: {against(limit_s, step_times(events, steps))}"


def tile_cost(bench, side=512, steps=400):
    """Thread-microseconds for a tile of 8 x 8 cells in a superstep, on 1, 8 and 32 threads"""
    tiles = (side // 8) ** 2
    alone = output_of([bench.bin / "plate", side, steps], BELLOWS_TILE="8").split()[-1]
    figures = []
    for threads in (n for n in (1, 8, 32) if n <= len(os.sched_getaffinity(0))):
        events = bench.job(1, threads, ["plate", side, steps], "--tile", 8)
        check("the plate", field_of(events, "finished", "digest"), [alone])
        each_us = 1e6 * step_times(events, steps)[0] / tiles
        figures.append(f"{threads} threads {each_us:.2f} (x{threads} = {each_us * threads:.1f})")
    yield f"us a tile: {', '.join(figures)}"


def many_threads(bench, steps=40):
    """Kestrel on one node of 16 and 32 threads, against a plain blocked loop on as many"""
    command = kestrel_command(bench.folder, steps)
    digests = set()
    for threads in (n for n in (16, 32) if n <= len(os.sched_getaffinity(0))):
        plain = [
            "taskset",
            "-c",
            bench.cores(0, threads),
            bench.bin / "plain-forward",
            *KESTREL_GRID,
            7,
        ]
        limit_s = float(output_of(plain, OMP_NUM_THREADS=str(threads)).split()[0])
        events = bench.job(1, threads, command)
        digests.update(field_of(events, "finished", "digest"))
        yield f"kestrel 1x{threads}: {against(limit_s, step_times(events, steps))}"
    check("the number of different digests", len(digests) <= 1, True)


SCENARIOS = {
    each.__name__.replace("_", "-"): each
    for each in (kestrel_forward, light_stencil, tile_cost, many_threads)
}


def run(names, binaries, job_options=()):
    with tempfile.TemporaryDirectory() as folder:
        bench = Bench(binaries.resolve(), Path(folder), list(job_options))
        for name in names:
            for line in SCENARIOS[name](bench):
                print(line, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+", choices=SCENARIOS)
    parser.add_argument("--bin", type=Path, default=ROOT / "build/bin", metavar="DIR")
    parser.add_argument("--no-saves", action="store_true", help="instead of the default")
    arguments = parser.parse_args()
    run(arguments.names, arguments.bin, ["--save-every", 0] if arguments.no_saves else [])


if __name__ == "__main__":
    main()
