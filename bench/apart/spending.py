"""All hosts' running totals, put together from their notes."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from statistics import median
from typing import Any

from .usage import Totals, gain, growth


@dataclass(frozen=True)
class Spread:
    """Of one superstep, over the nodes that ran a kernel in it."""

    median_kernels_s: float
    most_kernels_s: float
    median_stolen_s: float
    stolen_s: float  # From the machine of the node whose kernels took longest.


class Spending:
    """A node's totals are those of its trace, and the counters of its host."""

    NOTES = ("node_start", "machine", "trace")

    def __init__(self, notes: Iterable[dict[str, Any]]) -> None:
        self._counters: dict[str, dict[str, Totals]] = defaultdict(lambda: defaultdict(list))
        self._traces: dict[str, dict[str, Totals]] = {}
        self._hosts: dict[str, str] = {}
        for note in notes:
            if note["kind"] == "machine":
                for kind, total in note["counters"].items():
                    self._counters[note["host"]][kind].append((note["t"], total))
            elif note["kind"] == "trace":
                self._traces[note["node"]] = note["totals"]
            elif note["kind"] == "node_start":
                self._hosts[note["node"]] = note["host"]

    def _totals(self, node: str, kind: str) -> Totals:
        return self._traces.get(node, {}).get(kind) or self._counters[self._hosts[node]][kind]

    def gain(self, node: str, kind: str, start: float, end: float) -> float:
        return gain(self._totals(node, kind), start, end)

    def growth(self, node: str, kind: str, start: float, end: float) -> tuple[float, float] | None:
        return growth(self._totals(node, kind), start, end)

    def computing(self, start: float, end: float) -> list[str]:
        return [node for node in self._traces if self.gain(node, "kernels", start, end) > 0]

    def spread(self, start: float, end: float) -> Spread:
        nodes = [
            (self.gain(node, "kernels", start, end), self.gain(node, "stolen", start, end))
            for node in self.computing(start, end)
        ] or [(0, 0)]
        kernels, stolen = zip(*nodes)
        return Spread(median(kernels), max(kernels), median(stolen), max(nodes)[1])
