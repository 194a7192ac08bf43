"""What a machine and its nodes have spent so far, as running totals for a host's notes."""

import json
import os
from bisect import bisect
from collections import defaultdict
from pathlib import Path

SAMPLE_S = 0.5  # Between two readings of a machine's counters.
GRAIN_S = 0.1  # A trace's totals are thinned to this.

Totals = list[tuple[float, float]]  # Times, each with what had been counted by then.

# A trace's spans, by what they stand for. The first two count seconds, and the others tiles.
TIMED = {"kernels": {"compute"}, "disk": {"checkpoint", "history", "open checkpoint"}}
COUNTED = {"calls": {"compute"}, "seeds": {"unpack"}, "copies": {"shelve"}}


def machine_counters(interface: str) -> dict[str, float]:
    """Core-seconds at work and kept waiting by a hypervisor, and bytes over that interface."""
    user, nice, system, _, _, irq, soft_irq, stolen = (
        int(ticks) / os.sysconf("SC_CLK_TCK")
        for ticks in Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    )
    link = Path("/sys/class/net", interface, "statistics")
    return {
        "busy": round(user + nice + system + irq + soft_irq, 2),
        "stolen": stolen,
        "received": int((link / "rx_bytes").read_text()),
        "sent": int((link / "tx_bytes").read_text()),
    }


def trace_totals(trace: Path) -> dict[str, Totals]:
    """From a node's trace, which a crash may have cut short."""
    spans = defaultdict(list)
    with trace.open() as lines:
        for line in (line.rstrip(",\n") for line in lines):
            if line.endswith("}}") and "dur" in (span := json.loads(line)):
                spans[span["name"]].append((span["ts"] / 1e6, (span["ts"] + span["dur"]) / 1e6))

    def named(names: set[str]) -> list[tuple[float, float]]:
        return [span for name in names for span in spans[name]]

    return {kind: _thinned(_seconds(named(names))) for kind, names in TIMED.items()} | {
        kind: _thinned(_count(named(names))) for kind, names in COUNTED.items()
    }


def _seconds(spans: list[tuple[float, float]]) -> Totals:
    totals: Totals = []
    running, total_s = 0, 0.0
    for t, change in sorted([(start, 1) for start, _ in spans] + [(end, -1) for _, end in spans]):
        total_s += running * (t - totals[-1][0]) if totals else 0
        running += change
        totals.append((t, total_s))
    return totals


def _count(spans: list[tuple[float, float]]) -> Totals:
    ends = sorted(end for _, end in spans)
    return [point for n, t in enumerate(ends) for point in [(t - 1e-3, n), (t, n + 1)]]


def _thinned(totals: Totals) -> Totals:
    kept: Totals = []
    for t, total in totals:
        if len(kept) > 1 and t - kept[-2][0] < GRAIN_S:
            kept.pop()
        kept.append((round(t, 3), round(total, 3)))
    return kept


def _total_at(totals: Totals, t: float) -> float:
    index = bisect(totals, t, key=lambda sample: sample[0])
    if index in (0, len(totals)):
        return totals[max(index - 1, 0)][1]
    (before, low), (after, high) = totals[index - 1 : index + 1]
    return low + (high - low) * (t - before) / (after - before)


def gain(totals: Totals, start: float, end: float) -> float:
    return _total_at(totals, end) - _total_at(totals, start) if totals else 0


def growth(totals: Totals, start: float, end: float) -> tuple[float, float] | None:
    """When the total first and last rose between those times, if it did."""
    low, high = (bisect(totals, t, key=lambda sample: sample[0]) for t in (start, end))
    points = totals[max(low - 1, 0) : high + 1]
    rises = [
        (max(before, start), min(after, end))
        for (before, was), (after, now) in zip(points, points[1:])
        if now > was
    ]
    return (rises[0][0], rises[-1][1]) if rises else None
