"""Puts all hosts' notes together: one record for the checker, and one for the figures."""

import json
from dataclasses import asdict
from statistics import median

from checker import Record
from harness import results, tables
from harness.answers import References
from harness.job import Node, Request
from harness.scenario import MIB
from harness.series import Series
from harness.timeline import Timeline
from rig.paths import BIN

from .phases import Hardware, Phase, finishes, percentile
from .spending import Spending
from .timetable import slot_of


def _nodes(record):
    nodes = {
        start["node"]: Node(start["node"], slot_of(start["node"]), start["t"])
        for start in record.entries("node_start")
    }
    for poll in reversed(record.answers("layout")):
        for name in set(poll["answer"]["owners"]) & nodes.keys():
            nodes[name].first_layout = poll["answer"]["layout"]
    for fault in record.faults("kill"):
        for name in fault.nodes:
            nodes[name].left = fault.began
    for end in record.entries("node_exit"):
        nodes[end["node"]].left, nodes[end["node"]].peak_rss_mib = end["t"], end["peak_rss_mib"]
    return nodes


def _least_copies(record, nodes, t):
    """Of any saved tile at `t`, counting only one on each host, and none on nodes that went."""
    layout = next(poll["answer"] for poll in record.answers("layout") if poll["began"] > t)
    gone = {name for name, node in nodes.items() if node.left and node.left <= t}
    return min((len(record.hosts_of(set(names) - gone)) for names in layout["holders"]), default=0)


def _requests(record, nodes):
    requests = [
        Request(**{key: value for key, value in entry.items() if key != "kind"})
        for entry in record.entries("request")
    ]
    for request, later in zip(requests, [each.t for each in requests[1:]] + [float("inf")]):
        for kill in record.faults("kill", after=request.t, before=later)[:1]:
            request.crashed_at = kill.began
        if request.released:
            last = max(nodes[name].left for name in request.released)
            request.least_copies = _least_copies(record, nodes, last)
    return requests


def _failure(record, scenario, nodes):
    for entry in record.entries("gave_up"):
        return f"gave up waiting for {entry['what']}"
    if not record.events("finished") or len(record.entries("request")) < len(scenario.resizes):
        return "the job did not get through the scenario"
    for request in record.entries("request"):
        if any(name not in nodes or not nodes[name].first_layout for name in request["granted"]):
            return "a newcomer was never used"
    return None


def _line(*words, **figures):
    return " ".join([*words, *(f"{key}={tables.number(value)}" for key, value in figures.items())])


def _start_line(record, timetable, nodes):
    first = timetable.acts[0].arrivals
    launched = min(nodes[name].arrived for name in first)
    return _line(
        timetable.scenario.name,
        "start",
        joined_s=max(record.first("joined", node=name)["t"] for name in first) - launched,
        started_s=record.first("started")["t"] - launched,
    )


def _superstep_lines(record, timeline, spending):
    """Each superstep, under the number of its request or as `rest`, with the machines' jitter."""
    windows = {step: index for index, steps in enumerate(timeline.windows) for step in steps}
    for step in timeline.supersteps:
        label, sizes = "rest", [step.nodes]
        if step in windows:
            window = timeline.windows[windows[step]]
            label, sizes = str(windows[step] + 1), [window[0].nodes_before, window[-1].nodes]
        if record.events("rollback", after=step.start, before=step.end):
            label = "rollback"
        over_s = step.seconds - max(map(timeline.baseline, sizes))
        counts = f"step={step.number} nodes={step.nodes}"
        spread = asdict(spending.spread(step.start, step.end))
        yield _line("superstep", label, counts, took_s=step.seconds, over_s=over_s, **spread)


def _rest_lines(timeline, spending, hardware):
    """The median superstep at each size. Its limit is the kernels' time, spread evenly."""
    for size in timeline.measured_baselines:
        rows = []
        for step in (step for step in timeline.undisturbed if step.nodes == size):
            starts = dict.fromkeys(spending.computing(step.start, step.end), step.start)
            kernels_s = sum(spending.gain(n, "kernels", step.start, step.end) for n in starts)
            rows.append(
                {"took_s": step.seconds, "limit_s": kernels_s / size / hardware.threads}
                | Phase(spending, hardware, "kernels", starts, step.end).figures()
            )
        yield _line("phase rest kernels", **{key: median(r[key] for r in rows) for key in rows[0]})


def _request_lines(label, request, timeline, spending, hardware, state_bytes):
    """The limit is the time of the busiest links: two copies of what goes, or one of what comes."""
    nodes, t = timeline.nodes, request["t"]
    held = {name for name, node in nodes.items() if node["arrived"] < t < (node["left"] or t + 1)}
    state_s = state_bytes / hardware.link_bytes_per_s
    if leavers := request["released"]:
        times = {"exit": [nodes[name]["left"] - t for name in leavers]}
        starts, end = dict.fromkeys(held - set(leavers), t), t + max(times["exit"])
        limit_s = 2 * state_s * len(leavers) / len(held) / len(starts)
    else:
        starts = {name: nodes[name]["arrived"] for name in request["granted"]}
        joined = {event["node"]: event["t"] for event in timeline.events_of("joined")}
        times = {
            "join": [joined[name] - start for name, start in starts.items()],
            "in_use": [timeline.in_use_at(name) - start for name, start in starts.items()],
        }
        end = max(map(timeline.in_use_at, starts))
        limit_s = state_s / (len(held) + len(starts)) * max(len(starts) / len(held), 1)
    for kind in ("seeds", "copies"):
        if (phase := Phase(spending, hardware, kind, starts, end)).parts:
            yield _line("phase", label, kind, **phase.figures())
    for name, seconds in times.items():
        yield _line("phase", label, name, **finishes(seconds), limit_s=limit_s)


def _phase_lines(record, scenario, timeline, spending):
    hardware = Hardware(scenario.threads, scenario.link_mbit * 1e6 / 8)
    yield from _rest_lines(timeline, spending, hardware)
    for number, request in enumerate(timeline.requests, 1):
        state_bytes = scenario.state_mib() * MIB
        yield from _request_lines(str(number), request, timeline, spending, hardware, state_bytes)
    for verb in ("status", "layout"):
        took = [poll["t"] - poll["began"] for poll in record.answers(verb)]
        yield _line("request", verb, typical_s=median(took), **{"99%_s": percentile(took, 0.99)})


def report(timetable, options):
    """Returns whether the run failed or its answer was wrong."""
    scenario, merged = timetable.scenario, options.out / "record.jsonl"
    programs = {"bellows": str(BIN / "bellows"), "program": str(BIN / options.program)}
    references = References(programs, options.out.parent / "references")
    reference = {"t": 0, "kind": "reference", **references.answer_for(scenario)}
    notes = [path.read_text() for path in options.out.glob("*.jsonl") if path != merged]
    merged.write_text("".join(notes) + json.dumps(reference) + "\n")

    record = Record.load(merged)
    nodes = _nodes(record)
    run = {"scenario": asdict(scenario), "method": results.OURS, "repeat": 0, "jobs": []}
    run["failure"] = _failure(record, scenario, nodes)
    if not run["failure"]:
        job = {"events": record.history, "nodes": [asdict(node) for node in nodes.values()]}
        run["jobs"] = [job | {"requests": [asdict(each) for each in _requests(record, nodes)]}]
        run["exact"] = references.match(scenario, run)
        timeline = Timeline(run["jobs"][0])
        spending = Spending(entry for kind in Spending.NOTES for entry in record.entries(kind))
        print(Series.of(run), *_superstep_lines(record, timeline, spending), sep="\n")
        print(*_phase_lines(record, scenario, timeline, spending), sep="\n")
        print(_start_line(record, timetable, nodes))
    (options.out / "record.json").write_text(json.dumps(run))
    print(*map(tables.every_figure, results.rows_of([run])), sep="\n")
    return bool(results.fault_of(run))
