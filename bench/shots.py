#!/usr/bin/python3
"""Times Kestrel's shots in one job on one-core nodes, against a separate job on each core.

A time runs from the start of the nodes until the last has ended, final checkpoint included. The
separate jobs share the shots out, and do not add up their gradients. See journal/members.md.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
# With their options. The last two say what the balancer and the saves cost "at-once".
WAYS: dict[str, list[str]] = {
    "separate": [],
    "at-once": [],
    "in-turn": [],
    "unbalanced": ["--no-balancing"],
    "unsaved": ["--no-balancing", "--save-every", "0"],
}


@dataclass
class Run:
    seconds: float
    stepping_s: float  # Of those, in supersteps. Of separate jobs, this is the mean.
    computing_s: float  # Of those, what the average node spent in kernels.
    resizes: int
    digest: str


class Bench:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.bellows = str(arguments.bin / "bellows")
        self.cores = sorted(os.sched_getaffinity(0))[: arguments.nodes]
        if len(self.cores) < arguments.nodes:
            raise SystemExit(f"it needs {arguments.nodes} cores")

    def kestrel(self, shots: int, at_once: int) -> list[str]:
        command = [str(self.arguments.bin / "kestrel"), *self.arguments.kestrel]
        return [*command, "--shots", str(shots), "--shots-at-once", str(at_once)]

    @contextlib.contextmanager
    def created(self, nodes: int, command: list[str], *more: str) -> Iterator[str]:
        with tempfile.TemporaryDirectory() as folder:
            job = f"{folder}/job"
            options = ["--nodes", str(nodes), *self.arguments.create.split(), *more]
            subprocess.check_output([self.bellows, "create", job, *options, "--", *command])
            serve = [self.bellows, "ledger", job]
            with subprocess.Popen(serve, stdout=subprocess.PIPE) as ledger:
                try:
                    assert ledger.stdout and ledger.stdout.readline()
                    yield job
                finally:
                    ledger.terminate()

    def time_nodes(self, jobs: list[str]) -> float:
        """Starts a node on each core, for the job in its place."""
        began = time.monotonic()
        nodes = [
            subprocess.Popen(
                ["taskset", "-c", str(core), self.bellows, "node", job, "--threads", "1"]
                + ["--name", f"n{core}", "--host-id", f"host{core}"],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            for core, job in zip(self.cores, jobs)
        ]
        if any([node.wait() for node in nodes]):
            raise SystemExit("a node has failed")
        return time.monotonic() - began

    def status(self, job: str) -> Any:
        return json.loads(subprocess.check_output([self.bellows, "status", job, "--json"]))

    def run(self, way: str) -> Run:
        nodes, shots = self.arguments.nodes, self.arguments.shots
        with contextlib.ExitStack() as stack:
            if way == "separate":
                shares = [(shots + n) // nodes for n in range(nodes)]

                def create(share: int) -> str:
                    return stack.enter_context(self.created(1, self.kestrel(share, 1)))

                with ThreadPoolExecutor(nodes) as pool:
                    jobs = list(pool.map(create, shares))
            else:
                command = self.kestrel(
                    shots, 1 if way == "in-turn" else self.arguments.at_once or nodes
                )
                jobs = nodes * [stack.enter_context(self.created(nodes, command, *WAYS[way]))]
            seconds = self.time_nodes(jobs)
            phases = [phase for job in set(jobs) for phase in self.status(job)["phases"]]
            events = subprocess.check_output([self.bellows, "events", jobs[-1]], text=True)
        stepping_s, computing_s = (
            sum(phase[key] for phase in phases) / len(set(jobs))
            for key in ("seconds", "computing_s")
        )
        digest = json.loads(next(line for line in events.splitlines() if '"finished"' in line))[
            "digest"
        ]
        return Run(seconds, stepping_s, computing_s, events.count('"resize_commit"'), digest)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kestrel", nargs="*", help="its options, after --")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--shots", type=int, default=24)
    parser.add_argument("--at-once", type=int, help="default: one for each node")
    parser.add_argument("--ways", default="separate,at-once", help=f"of {','.join(WAYS)}")
    parser.add_argument("--create", default="", help="options for all the jobs, such as --tile")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--bin", type=Path, default=ROOT / "build/bin")
    arguments = parser.parse_args()
    bench = Bench(arguments)
    runs: dict[str, list[Run]] = {way: [] for way in arguments.ways.split(",")}
    if not set(runs) <= set(WAYS):
        parser.error(f"the ways are {', '.join(WAYS)}")
    for _ in range(arguments.repeats):
        for way, done in runs.items():
            done.append(bench.run(way))
    print(*arguments.kestrel, arguments.create)
    for way, done in runs.items():
        if len({run.digest for run in done}) != 1:
            raise SystemExit(f"{way}: the digests differ")
        print(
            f"  {way:10}",
            *(
                f"{run.seconds:6.2f} s ({run.stepping_s:.2f} stepping, "
                f"{run.computing_s:.2f} computing, {run.resizes} resizes)"
                for run in done
            ),
        )


if __name__ == "__main__":
    main()
