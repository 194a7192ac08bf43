"""What some records came to, in numbers."""

from collections import Counter, defaultdict
from statistics import median

from .timing import recoveries, stalls

_COUNTED = ("step", "saved", "checkpoint", "resize_commit", "resize_abort", "released", "lost")
_COUNTED += ("sick", "refused", "failed")


def _name_of(fault):
    if "ailment" not in fault.details:
        return f"fault {fault.what}"
    return f"fault {fault.details['ailment']}" if fault.landed else "fault that no node met"


def figures_of(record):
    """Counts, and lists of seconds, that `describe` can add up."""
    counts = Counter(map(_name_of, record.faults()))
    counts.update(f"event {event['event']}" for event in record.events(*_COUNTED))
    counts.update(f"rollback from {event['source']}" for event in record.events("rollback"))
    counts.update({f"poll {verb}": len(record.answers(verb)) for verb in ("status", "layout")})
    seconds = defaultdict(list, stall=[stall for _, stall in stalls(record)])
    for recovery in recoveries(record):
        seconds[f"recovery, {recovery.kind}"].append(recovery.seconds)
    for released in record.events("released"):
        if asked := record.last("release_requested", node=released["node"], before=released["t"]):
            seconds["release"].append(released["t"] - asked["t"])
    for sickness in record.landed("sickness"):
        if named := record.first("sick", "refused", node=sickness.nodes[0], after=sickness.began):
            seconds["sickness, until named"].append(named["t"] - sickness.landed)
    return {"counts": dict(counts), "seconds": dict(seconds)}


def describe(all_figures):
    counts, seconds = Counter(), defaultdict(list)
    for figures in all_figures:
        counts.update(figures["counts"])
        for name, values in figures["seconds"].items():
            seconds[name] += values
    lines = [f"{name:30} {count:7}" for name, count in sorted(counts.items())]
    return lines + [
        f"{name:30} {len(values):7}   median {median(values):5.2f} s, worst {max(values):5.2f} s"
        for name, values in sorted(seconds.items())
        if values
    ]
