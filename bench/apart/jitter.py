"""What the machines themselves add to a superstep: stolen time, and kernels of uneven speed."""

import json
import os
from bisect import bisect
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

SAMPLE_S = 0.5

Totals = list[tuple[float, float]]  # Times, each with the seconds that had been counted by then.


def stolen_s() -> float:
    """How long this machine's cores, all together, have been kept waiting by its hypervisor."""
    with open("/proc/stat") as stat:
        return int(stat.readline().split()[8]) / os.sysconf("SC_CLK_TCK")


def kernel_totals(trace: Path) -> Totals:
    """From a node's trace, which a crash may have cut short."""
    with trace.open() as lines:
        whole = (line.rstrip(",\n") for line in lines if line.rstrip(",\n").endswith("}}"))
        spans = [json.loads(line) for line in whole if '"name":"compute"' in line]
    edges = [(span["ts"], 1) for span in spans] + [(s["ts"] + s["dur"], -1) for s in spans]
    totals: Totals = []
    running, total_s = 0, 0.0
    for microseconds, change in sorted(edges):
        t = microseconds / 1e6
        total_s += running * (t - totals[-1][0]) if totals else 0
        running += change
        if len(totals) > 1 and t - totals[-2][0] < SAMPLE_S:
            totals.pop()
        totals.append((t, round(total_s, 3)))
    return totals


def _total_at(totals: Totals, t: float) -> float:
    index = bisect(totals, t, key=lambda sample: sample[0])
    if index in (0, len(totals)):
        return totals[max(index - 1, 0)][1]
    (before, low), (after, high) = totals[index - 1 : index + 1]
    return low + (high - low) * (t - before) / (after - before)


def _gain(totals: Totals, start: float, end: float) -> float:
    return _total_at(totals, end) - _total_at(totals, start) if totals else 0


@dataclass(frozen=True)
class Spread:
    """Of one superstep, over the nodes that ran a kernel in it."""

    median_kernels_s: float
    most_kernels_s: float
    median_stolen_s: float
    stolen_s: float  # From the machine of the node whose kernels took longest.


class Jitter:
    def __init__(self, notes: Iterable[dict[str, Any]]) -> None:
        self._stolen: dict[str, Totals] = defaultdict(list)
        self._kernels: dict[str, Totals] = {}
        self._hosts: dict[str, str] = {}
        for note in notes:
            if note["kind"] == "stolen":
                self._stolen[note["host"]].append((note["t"], note["total_s"]))
            elif note["kind"] == "kernels":
                self._kernels[note["node"]] = note["totals"]
            elif note["kind"] == "node_start":
                self._hosts[note["node"]] = note["host"]

    def between(self, start: float, end: float) -> Spread:
        nodes = [
            (kernels_s, _gain(self._stolen[self._hosts[name]], start, end))
            for name, totals in self._kernels.items()
            if (kernels_s := _gain(totals, start, end)) > 0
        ] or [(0, 0)]
        kernels, stolen = zip(*nodes)
        return Spread(median(kernels), max(kernels), median(stolen), max(nodes)[1])
