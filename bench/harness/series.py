"""A run's supersteps as one line of text, which is all that a plot needs.

    series grow shadows -22.4 | 64: 4.02 4.01 4.03 | 128: 2.02 2.01

After the method comes the start of the first superstep, in seconds from the first request. Then
come node counts, each with the times of the supersteps that ran on so many.
"""

import itertools
from dataclasses import dataclass

from .tables import number
from .timeline import Timeline


@dataclass
class Series:
    scenario: str
    method: str
    start: float
    supersteps: list[tuple[int, float]]  # Nodes and seconds.

    @classmethod
    def of(cls, record):
        timeline = Timeline(record["jobs"][0])
        first = timeline.supersteps[0].start
        origin = timeline.requests[0]["t"] if timeline.requests else first
        return cls(
            record["scenario"]["name"],
            record["method"],
            first - origin,
            [(step.nodes, step.seconds) for step in timeline.supersteps],
        )

    @classmethod
    def parse(cls, line):
        head, *epochs = line.split("|")
        _, scenario, method, start = head.split()
        supersteps = [
            (int(nodes), float(seconds))
            for nodes, times in (epoch.split(":") for epoch in epochs)
            for seconds in times.split()
        ]
        return cls(scenario, method, float(start), supersteps)

    def __str__(self):
        epochs = [
            f"{nodes}: " + " ".join(number(seconds) for _, seconds in steps)
            for nodes, steps in itertools.groupby(self.supersteps, lambda step: step[0])
        ]
        return " | ".join([f"series {self.scenario} {self.method} {self.start:.1f}", *epochs])

    def boundaries(self):
        return list(itertools.accumulate((s for _, s in self.supersteps), initial=self.start))


def worst_series(every):
    """For each scenario and method, the repeat with the longest superstep."""
    every = sorted(every, key=lambda series: max(seconds for _, seconds in series.supersteps))
    return list({(series.scenario, series.method): series for series in every}.values())
