"""Folds the records of many runs into rows: the worst of the repeats, set against the gates."""

import statistics
from collections import defaultdict
from dataclasses import dataclass, field

from .figures import figures_of
from .scenario import from_json

OURS = "shadows"
HIGHER_IS_BETTER = {
    "uplink_use",
    "links_used",
    "cross_traffic_kept",
    "least_copies",
    "fallbacks",  # Only a scenario that is about one has a gate on them.
    "rested_after",
    "speed_over_mpi",
}
ALWAYS_GATED = {"memory_use": 1}
MOST_ROWS = 4  # A scenario with more resizes than this gets one row, for the worst of them.


@dataclass
class Row:
    scenario: str
    resize: str
    method: str
    repeats: int
    figures: dict = field(default_factory=dict)
    gates: dict = field(default_factory=dict)
    faults: list[str] = field(default_factory=list)  # Runs that failed, or got a wrong answer.

    def misses(self):
        def missed(name, limit):
            value = self.figures[name]
            return value < limit if name in HIGHER_IS_BETTER else value > limit

        return [
            name
            for name, limit in self.gates.items()
            if name in self.figures and missed(name, limit)
        ]

    def unmeasured(self):
        return [name for name in self.gates if name not in self.figures]


def worst(repeats):
    values = defaultdict(list)
    for figures in repeats:
        for name, value in figures.items():
            if value is not None:
                values[name].append(value)
    return {name: (min if name in HIGHER_IS_BETTER else max)(some) for name, some in values.items()}


def fault_of(record):
    return record["failure"] or (None if record["exact"] else "WRONG ANSWER")


def rows_of(records):
    """For the repeats of one scenario by one method."""
    scenario, method = from_json(records[0]["scenario"]), records[0]["method"]
    runs = [figures_of(scenario, record) for record in records if not record["failure"]]
    whole = worst(run for run, _ in runs)
    if "superstep_s" in whole:  # Ratios of speeds need the typical run on both sides.
        whole["superstep_s"] = statistics.median(run["superstep_s"] for run, _ in runs)
    sizes = scenario.sizes()
    if 0 < len(scenario.resizes) <= MOST_ROWS:
        parts = [
            (f"{sizes[i]}>{sizes[i + 1]}", worst(each[i] for _, each in runs), resize.gates)
            for i, resize in enumerate(scenario.resizes)
        ]
    else:
        parts = [("", worst(figures for _, each in runs for figures in each), {})]
    faults = [fault for fault in map(fault_of, records) if fault]
    return [
        Row(
            scenario.name,
            label,
            method,
            len(records),
            whole | figures,
            ALWAYS_GATED | scenario.gates | gates if method == OURS else {},
            faults,
        )
        for label, figures, gates in parts
    ]


def _compare(ours, others):
    def ratio(name, above, below):
        if above and below and name in above.figures and name in below.figures:
            return above.figures[name] / max(below.figures[name], 1e-9)
        return None

    mpi, stopping, unsaved = (others.get(method) for method in ("mpi", "stopping", "unsaved"))
    losses = {
        "lost_over_mpi": ratio("lost_node_s", ours, mpi),
        "lost_over_stopping": ratio("lost_node_s", ours, stopping),
    }
    speeds = {
        "speed_over_mpi": ratio("superstep_s", mpi, unsaved),
        "time_over_unsaved": ratio("superstep_s", ours, unsaved),
    }
    ours.gates |= dict.fromkeys(worst([losses]), 1)
    ours.figures |= worst([losses | speeds])


def tabulate(records):
    groups = defaultdict(list)
    for record in records:
        groups[record["scenario"]["name"], record["method"]].append(record)
    order = sorted(groups, key=lambda key: (key[0], key[1] != OURS, key[1]))
    rows = [row for key in order for row in rows_of(groups[key])]
    for ours in (row for row in rows if row.method == OURS):
        _compare(
            ours,
            {
                row.method: row
                for row in rows
                if (row.scenario, row.resize) == (ours.scenario, ours.resize)
            },
        )
    return rows
