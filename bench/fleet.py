#!/usr/bin/python3
"""A fleet of spot machines, with Bellows and with MPI's checkpoint and relaunch.

Preemptible nodes are taken one after another, and each is replaced a little later. This prints the
share of the node-seconds held that went into supersteps. See bench/README.md.
"""

import argparse
import json
import random
import shutil
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.answers import References
from harness.bellows_job import BellowsJob
from harness.mpi_job import MpiJob
from harness.processes import TETHERED
from harness.runner import CONTAINED
from harness.scenario import Resize, Scenario
from harness.testbed import Testbed

ROOT = Path(__file__).resolve().parent.parent
SUPERSTEP_S = 4
STEPS_TO_SETTLE = 12
# MPI stops as late as it can, so that one relaunch serves several requests: a superstep, the time
# for its checkpoint to cross the link, and a margin.
MPI_STOPS_WITH_S = 18


@dataclass(frozen=True)
class Turn:
    at_s: float
    count: int
    has_notice: bool


def turns_of(options: argparse.Namespace) -> list[Turn]:
    """A third of the way through, many go together. Two thirds through, one has no notice."""
    count = round(options.lasts_s / options.every_s)
    return [
        Turn(
            turn * options.every_s,
            options.nodes // 8 if turn == count // 3 else 1,
            turn != 2 * count // 3,
        )
        for turn in range(count)
    ]


def scenario_of(options: argparse.Namespace) -> Scenario:
    spare = options.nodes // 4
    return Scenario(
        name="fleet",
        about="a stream of reclaims",
        steps=STEPS_TO_SETTLE + round(options.lasts_s / SUPERSTEP_S),
        resizes=[Resize(grant=spare)],
        timeout_s=600 + 3 * options.lasts_s,
        nodes=options.nodes,
        node_mib=8,
        superstep_s=SUPERSTEP_S,
        skew=options.skew,
        create_options=[],
        memory_shares=20,
        preemptible=options.nodes,  # Slots. The last quarter are the stable ones.
        link_mbit=9,
    )


class Fleet:
    """Plays the stream against one job."""

    def __init__(self, options: argparse.Namespace, scenario: Scenario, job: Any) -> None:
        self._options = options
        self._scenario = scenario
        self._job = job
        self._draw = random.Random(options.seed)
        self._deadlines: dict[str, float] = {}
        self._arrivals: list[float] = []
        self._killed = 0

    def play(self) -> dict[str, float]:
        job, nodes = self._job, self._options.nodes
        job.start([*range(nodes, nodes + nodes // 4), *range(nodes - nodes // 4)])
        job.wait_until("it had settled", lambda: len(job.steps) >= STEPS_TO_SETTLE)
        began, turns = time.time(), turns_of(self._options)
        ended = began + self._options.lasts_s
        while time.time() < ended and not job.check():
            while turns and began + turns[0].at_s <= time.time():
                self._take(began, turns.pop(0))
            self._relaunch_if_due() if isinstance(job, MpiJob) else self._follow_up()
            time.sleep(0.05)
        figures = self._figures(began, ended)
        job.finish()
        return figures

    def _take(self, began: float, turn: Turn) -> None:
        at = began + turn.at_s
        spot = [node for node in self._job.present() if node.slot < self._scenario.preemptible]
        taken = self._draw.sample([it for it in spot if it.name not in self._deadlines], turn.count)
        self._arrivals += [at + self._options.replaced_after_s] * turn.count
        # MPI is given notice of every one.
        notice_s = self._options.notice_s
        self._deadlines |= {node.name: at + notice_s for node in taken}
        if isinstance(self._job, MpiJob):
            return
        if turn.has_notice:
            self._job.give_notice(taken, notice_s)
        else:
            self._job.kill(taken[0])

    def _free_slots(self) -> list[int]:
        taken = {node.slot for node in self._job.present()}
        return [slot for slot in range(self._scenario.preemptible) if slot not in taken]

    def _follow_up(self) -> None:
        for node in self._job.present():
            if self._deadlines.get(node.name, float("inf")) < time.time():
                self._deadlines[node.name] = float("inf")
                self._killed += 1
                self._job.kill(node)
        while self._arrivals and self._arrivals[0] <= time.time():
            self._arrivals.pop(0)
            self._job.add(self._free_slots()[0])

    def _relaunch_if_due(self) -> None:
        leaving = [node for node in self._job.present() if node.name in self._deadlines]
        if all(self._deadlines[it.name] > time.time() + MPI_STOPS_WITH_S for it in leaving):
            return
        arrived = [at for at in self._arrivals if at <= time.time()]
        del self._arrivals[: len(arrived)]
        self._job.relaunch(leaving, list(zip(self._free_slots(), arrived)))
        self._killed += sum(node.left > self._deadlines[node.name] for node in leaving)

    def _figures(self, began: float, ended: float) -> dict[str, float]:
        job = self._job

        def step_at(moment: float) -> int:
            events = [it for it in job.events_of("step", "rollback") if it["t"] <= moment]
            return int(events[-1]["step"])

        held = sum(
            max(0, min(node.left or ended, ended) - max(node.arrived, began))
            for node in job.nodes.values()
        )
        work = (step_at(ended) - step_at(began)) * SUPERSTEP_S * self._options.nodes
        return {
            "useful": round(work / held, 3),
            "late": self._killed,
            "rollbacks": len(job.events_of("rollback", since=began)),
        }


def programs_of(options: argparse.Namespace) -> dict[str, str]:
    names = {"bellows": "bellows", "program": options.program, "wave-mpi": "wave-mpi"}
    return {role: str((options.bin / name).resolve()) for role, name in names.items()}


def play(options: argparse.Namespace, folder: Path) -> None:
    scenario, programs = scenario_of(options), programs_of(options)
    common = (scenario, Testbed(scenario), folder, programs)
    job = MpiJob(*common) if options.inside == "mpi" else BellowsJob(*common, "shadows")
    figures = Fleet(options, scenario, job).play()
    (folder / "record.json").write_text(json.dumps({"figures": figures, "jobs": [job.record()]}))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--methods", default="bellows,mpi")
    add("--program", default="wave", help="or kestrel, which has no MPI form")
    add("--nodes", type=int, default=64)
    add("--skew", action="store_true", help="three regions cost 10 to 40 times as much")
    add("--lasts-s", type=float, default=600)
    add("--every-s", type=float, default=10)
    add("--notice-s", type=float, default=30)
    add("--replaced-after-s", type=float, default=60)
    add("--seed", type=int, default=1)
    add("--bin", type=Path, default=ROOT / "build/bin")
    add("--out", type=Path, default=ROOT / "out/fleet")
    add("--inside", help=argparse.SUPPRESS)
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    out = options.out.resolve()
    if options.inside:
        play(options, out / options.inside)
        return 0
    references = References(programs_of(options), out / "references")
    are_exact = True
    for method in options.methods.split(","):
        shutil.rmtree(out / method, ignore_errors=True)
        (out / method).mkdir()
        command = [*TETHERED, *CONTAINED, sys.executable, *sys.argv, "--inside", method]
        subprocess.run(command, check=True)
        record = json.loads((out / method / "record.json").read_text())
        is_exact = references.match(scenario_of(options), record)
        print(method, json.dumps(record["figures"] | {"exact": is_exact}), flush=True)
        are_exact &= is_exact
    return 0 if are_exact else 1


if __name__ == "__main__":
    sys.exit(main())
