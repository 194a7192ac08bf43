"""Stall, strict stall and node-seconds lost, from the record of one job. See bench/README.md."""

import statistics
from dataclasses import dataclass

import numpy


@dataclass(frozen=True)
class Superstep:
    start: float  # When the one before it ended.
    end: float
    number: int
    layout: int
    nodes: int
    nodes_before: int

    @property
    def seconds(self):
        return self.end - self.start


class Timeline:
    def __init__(self, job):
        self.events = job["events"]
        self.requests = job["requests"]
        self.nodes = {node["name"]: node for node in job["nodes"]}
        ends = self.events_of("step")
        self.supersteps = [
            Superstep(a["t"], b["t"], b["step"], b["layout"], b["nodes"], a["nodes"])
            for a, b in zip(ends, ends[1:])
        ]
        touched = [self._touched_by(request) for request in self.requests]
        limits = [request["t"] for request in self.requests[1:]] + [float("inf")]
        self.windows = [
            steps[:1] + [step for step in steps[1:] if step.end <= limit]
            for steps, limit in zip(touched, limits)
        ]
        disturbed = {step for steps in touched for step in steps}
        self.undisturbed = [step for step in self.supersteps if step not in disturbed]
        self.measured_baselines = {
            nodes: statistics.median(s.seconds for s in self.undisturbed if s.nodes == nodes)
            for nodes in sorted({step.nodes for step in self.undisturbed})
        }

    def events_of(self, kind):
        return [event for event in self.events if event["event"] == kind]

    def baseline(self, nodes):
        """B. At a size where the job never rested, its node-seconds are interpolated."""
        sizes = list(self.measured_baselines)
        costs = [size * self.measured_baselines[size] for size in sizes]
        return float(numpy.interp(nodes, sizes, costs)) / nodes

    def stall(self, window, other_sizes=()):
        """A resize that overlaps others has their sizes too."""
        slower = max(map(self.baseline, [window[0].nodes_before, window[-1].nodes, *other_sizes]))
        return max((step.seconds - slower for step in self._but_crashes(window)), default=None)

    def strict_stall(self, window):
        return max(
            (
                step.seconds - max(self.baseline(step.nodes), self.baseline(step.nodes_before))
                for step in self._but_crashes(window)
            ),
            default=None,
        )

    def node_seconds_lost(self, window):
        start, end = window[0].start, window[-1].end
        held = sum(
            max(min(node["left"] or end, end) - max(node["arrived"], start), 0)
            for node in self.nodes.values()
        )
        # A superstep that a rollback made the job repeat is paid for twice, and is of use once.
        done_before = max((s.number for s in self.supersteps if s.end <= start), default=0)
        useful = {step.number: step for step in window if step.number > done_before}
        return held - sum(step.nodes * self.baseline(step.nodes) for step in useful.values())

    def newcomers(self, request):
        """Those that were put to work, and not taken back before that."""
        nodes = [self.nodes[name] for name in request["granted"]]
        return [node for node in nodes if node["first_layout"] is not None]

    def rebalances(self):
        """The resizes that began while no request was open."""
        return [
            begin
            for begin in self.events_of("resize_begin")
            if any(step.start <= begin["t"] < step.end for step in self.undisturbed)
        ]

    def slowness_after_loss(self, request):
        """The most that the next few supersteps took beyond B, after the one of the recovery."""
        recovered = request["crashed_at"] + self.recovery_s(request)
        steps = [step for step in self.supersteps if step.start >= recovered - 1e-4][:6]
        return max((step.seconds - self.baseline(step.nodes) for step in steps), default=None)

    def in_use_at(self, name):
        """When a newcomer began its first superstep as an owner, after any pause before it."""
        step = self._first_under(self.nodes[name]["first_layout"])
        return max(step.start, step.end - self.baseline(step.nodes))

    def recovery_s(self, request):
        """From a crash to the end of the first superstep after the rollback."""
        rollback = next(e for e in self.events_of("rollback") if e["t"] >= request["crashed_at"])
        return self._first_under(rollback["layout"]).end - request["crashed_at"]

    def _first_under(self, layout):
        return next((s for s in self.supersteps if s.layout >= layout), self.supersteps[-1])

    def _touched_by(self, request):
        """The supersteps from a request until it is met, with any resize that follows on."""
        end = max(
            [request["t"]]
            + [self.nodes[name]["left"] for name in request["released"]]
            + [self._first_under(node["first_layout"]).end for node in self.newcomers(request)]
            + ([request["crashed_at"] + self.recovery_s(request)] if request["crashed_at"] else [])
        )
        commits = {event["resize"]: event for event in self.events_of("resize_commit")}
        for begin in self.events_of("resize_begin"):
            if request["t"] <= begin["t"] <= end and begin["resize"] in commits:
                end = max(end, self._first_under(commits[begin["resize"]]["layout"]).end)
        return [s for s in self.supersteps if s.end > request["t"] and s.start < end]

    def _but_crashes(self, window):
        """Leaves out the superstep in which the job rolled back after a deliberate crash."""
        pauses = [r["crashed_at"] + self.recovery_s(r) for r in self.requests if r["crashed_at"]]
        return [step for step in window if all(abs(step.end - end) > 1e-4 for end in pauses)]
