"""A resize is whole or absent, and does not stall the job."""

from bisect import bisect_left
from collections import Counter, defaultdict
from math import inf
from statistics import median

from .record import ENDS, SLACK


def resize_has_one_outcome(r):
    outcomes = Counter(event["resize"] for event in r.events("resize_commit", "resize_abort"))
    for begin in r.events("resize_begin"):
        count = outcomes[begin["resize"]]
        # With no outcome, the job must be seen to have stopped.
        stopped = r.events(*ENDS, "amended", after=begin["t"])
        if count > 1 or (not count and not stopped and begin["t"] < r.end - 150):
            yield "B5", f"resize {begin['resize']} has {count} outcomes"


def steps_run_under_committed_layouts(r):
    made, newest = _when_made(r), 0
    for step in (event for event in r.history if event["event"] == "step"):
        layout = step["layout"]
        if layout < newest or (layout > newest and made.get(layout, inf) > step["t"]):
            yield "B5", f"step {step['step']} ran under layout {layout} {r.at(step['t'])}"
        newest = layout


def layouts_are_whole(r):
    made, maps, shown = _when_made(r), {}, []
    for poll in (poll for poll in r.polls("layout") if poll["answer"]["owners"]):
        number, owners = poll["answer"]["layout"], poll["answer"]["owners"]
        if maps.setdefault(number, owners) != owners or not all(owners) or number not in made:
            yield "B6", f"layout {number} is mixed or uncommitted {r.at(poll['t'])}"
        if number < max((n for t, n in shown[-50:] if t < poll["began"]), default=0):
            yield "D47", f"layout {number} came after a newer {r.at(poll['t'])}"
        shown.append((poll["t"], number))
    for poll in r.polls("status"):
        status, number = poll["answer"], poll["answer"]["layout"]
        tiles = {node["name"]: node["tiles"] for node in status["nodes"] if node["tiles"]}
        if status["state"] == "running" and number in maps and tiles:
            if tiles != Counter(maps[number]):
                yield "B6", f"status has {tiles} for layout {number} {r.at(poll['t'])}"
                break


def resize_does_not_stall(r):
    """A gap in which a working node or the whole site was under a fault is not the resize's."""
    steps = r.events("step")
    spans = _spans_of_resizes(r, steps)
    costs = defaultdict(list)
    for last, step in zip(steps, steps[1:]):
        costs[_program_at(r, step["t"])].append((step["t"] - last["t"]) * step["nodes"])
    usuals = {program: median(node_seconds) for program, node_seconds in costs.items()}
    worked = defaultdict(lambda: inf)
    for poll in reversed(r.polls("layout")):
        worked.update(dict.fromkeys(poll["answer"]["owners"], poll["began"] - 3))
    for index, (last, step) in enumerate(zip(steps, steps[1:])):
        began, ended = last["t"], step["t"]
        usual = usuals[_program_at(r, ended)]
        stall = ended - began - usual / max(1, last["nodes"])
        if stall <= 2 or r.events("rollback", "started", after=began, before=ended):
            continue
        is_disturbed = any(
            not fault.what.startswith("ledger")
            and (not fault.nodes or any(worked[node] < ended for node in fault.nodes))
            for fault in r.faults(began - r.job["failure_timeout"], ended)
        )
        if not is_disturbed and any(first < ended and began < end for first, end in spans):
            fewest = min(event["nodes"] for event in steps[index : index + 40])
            slower = ended - began - usual / max(1, fewest)
            took = f"{stall:.1f} s ({slower:.1f} s against the slower size)"
            yield "B10", f"step {step['step']} stalled for {took} {r.at(ended, began)}"


def _program_at(r, t):
    """An amended program may have another pace."""
    return len(r.events("amended", before=t))


def _when_made(r):
    events = r.events("resize_commit", "restoring", "rollback", "started")
    return {event["layout"]: event["t"] for event in reversed(events)}


def _spans_of_resizes(r, steps):
    outcomes = {e["resize"]: e["t"] for e in r.events("resize_commit", "resize_abort")}
    changes = r.events("joined", "released", "release_requested")
    spans = [(event["t"] - SLACK, event["t"] + SLACK) for event in changes]
    for begin in r.events("resize_begin"):
        end = outcomes.get(begin["resize"])
        end = end or r.first_time(*ENDS, "rollback", after=begin["t"], default=r.end)
        first = bisect_left(steps, end, key=lambda event: event["t"])
        next_two = steps[first : first + 2]
        spans.append((begin["t"], next_two[-1]["t"] if next_two else end))
    return spans


RULES = (
    resize_has_one_outcome,
    steps_run_under_committed_layouts,
    layouts_are_whole,
    resize_does_not_stall,
)
