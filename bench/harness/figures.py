"""Every figure of one run, from its record."""

import statistics

from .scenario import MIB, PAYLOAD_SHARE
from .timeline import Timeline

LAST_STEPS = 8  # How many undisturbed supersteps at the end show where the job has settled.
LEAST_TIME_FOR_LINKS_S = 10  # Their counters are read once a second.


def _payload_bytes_s(mbit):
    return mbit * 125_000 * PAYLOAD_SHARE


def wire_floor_s(scenario, before, after):
    """The least time in which the links can carry a change from `before` to `after` nodes."""
    state = scenario.state_mib() * MIB
    link = _payload_bytes_s(scenario.link_mbit)
    if after < before:  # Each survivor goes from two copies of a small share to two of a large one.
        return 2 * (state / after - state / before) / link
    floor_s = max(state / after, state / before - state / after) / link
    if scenario.oversubscription:  # Newcomers fill racks of their own.
        spare = _payload_bytes_s(scenario.uplink_mbit()) * (1 - scenario.cross_traffic)
        floor_s = max(floor_s, state / after * min(scenario.rack_nodes, after - before) / spare)
    return floor_s


def uplink_figures(scenario, samples, racks, start, end):
    """Of the uplinks into `racks`: our share of what is spare, and what the other job kept."""
    first, last = (min(samples, key=lambda sample: abs(sample["t"] - t)) for t in (start, end))
    capacity = scenario.uplink_mbit() * 125_000 * (last["t"] - first["t"]) * len(racks)
    total, cross = (
        sum(last[key][rack] - first[key][rack] for rack in racks if last[key])
        for key in ("into_rack", "cross")
    )
    figures = {"uplink_use": (total - cross) / (capacity * (1 - scenario.cross_traffic))}
    if scenario.cross_traffic:
        figures["cross_traffic_kept"] = cross / (capacity * scenario.cross_traffic)
    return figures


def links_used(scenario, samples, slots, start, end):
    """The share of the links into `slots` that was in use, headers and halos included."""
    first, last = (min(samples, key=lambda sample: abs(sample["t"] - t)) for t in (start, end))
    received = statistics.mean(last["into_slot"][s] - first["into_slot"][s] for s in slots)
    return received / (scenario.link_mbit * 125_000 * (last["t"] - first["t"]))


def _grant_figures(scenario, record, timeline, request):
    nodes = timeline.newcomers(request)
    waits = [timeline.in_use_at(node["name"]) - node["arrived"] for node in nodes]
    figures = {"in_use_s": max(waits), "in_use_mean_s": statistics.mean(waits)}
    if record.get("uplinks"):
        racks = {node["slot"] // scenario.rack_nodes for node in nodes}
        end = max(timeline.in_use_at(node["name"]) for node in nodes)
        figures |= uplink_figures(scenario, record["uplinks"], racks, request["t"], end)
    return figures


def _release_figures(timeline, request):
    waits = [timeline.nodes[name]["left"] - request["t"] for name in request["released"]]
    figures = {
        "release_first_s": min(waits),
        "release_mean_s": statistics.mean(waits),
        "release_s": max(waits),
        "least_copies": request["least_copies"],
    }
    sent = [timeline.nodes[name].get("bytes_after_release") for name in request["released"]]
    if sent := [count for count in sent if count is not None]:
        figures["bytes_after_release"] = max(sent)
    if request["estimate_s"] is not None:
        figures["estimate_s"] = request["estimate_s"]
        if not request["crashed_at"]:
            figures["estimate_error"] = abs(request["estimate_s"] / max(waits) - 1)
    return figures


def resize_figures(scenario, record, timelines, index):
    timeline = timelines[0]
    request, window = timeline.requests[index], timeline.windows[index]
    before, after = scenario.sizes()[index : index + 2]
    around = scenario.sizes_around(index)
    figures = {
        "stall_s": timeline.stall(window, around if len(around) > 2 else ()),
        "strict_stall_s": timeline.strict_stall(window),
        "lost_node_s": timeline.node_seconds_lost(window),
        "floor_s": wire_floor_s(scenario, before, after),
        "baseline_before_s": timeline.baseline(before),
        "baseline_after_s": timeline.baseline(after),
        "rested_after": sum(
            s.nodes == after and s.start >= window[-1].end for s in timeline.undisturbed
        ),
    }
    if timeline.newcomers(request):
        figures |= _grant_figures(scenario, record, timeline, request)
    if request["released"]:
        figures |= _release_figures(timeline, request)
        if record.get("links") and figures["release_s"] > LEAST_TIME_FOR_LINKS_S:
            start, end = request["t"], request["t"] + figures["release_s"]
            slots = [
                node["slot"]
                for node in timeline.nodes.values()
                if node["arrived"] < start and (node["left"] is None or node["left"] > end + 1)
            ]
            if slots:
                figures["links_used"] = links_used(scenario, record["links"], slots, start, end)
    if request["crashed_at"]:
        figures["recovery_s"] = timeline.recovery_s(request)
        if not request["released"]:
            figures["after_loss_s"] = timeline.slowness_after_loss(request)
    for neighbour in timelines[1:]:
        figures["neighbour_stall_s"] = neighbour.stall(neighbour.windows[index])
    return figures


def saved_trail(events):
    """The most supersteps that were ever done beyond the last save."""
    saved = trail = 0
    for event in events:
        if event["event"] == "saved":
            saved = event["step"]
        elif event["event"] == "step":
            trail = max(trail, event["step"] - saved)
    return trail


def _balance_figures(scenario, timeline):
    last = timeline.undisturbed[-LAST_STEPS:]
    if not scenario.superstep_s or not last:
        return {}
    speed = sum(1 / scenario.slowdown_of(slot) for slot in range(last[-1].nodes))
    even_s = scenario.superstep_s * scenario.nodes / speed
    return {
        "imbalance": statistics.median(s.seconds for s in last if s.nodes == last[-1].nodes)
        / even_s,
        "late_resizes": sum(e["t"] > last[0].start for e in timeline.events_of("resize_begin")),
    }


def run_figures(scenario, record, timelines):
    timeline = timelines[0]
    steps = timeline.events_of("step")
    peaks = [n["peak_rss_mib"] for t in timelines for n in t.nodes.values() if n["peak_rss_mib"]]
    figures = {
        "jitter_s": max(s.seconds - timeline.baseline(s.nodes) for s in timeline.undisturbed),
        "rollbacks": sum(len(each.events_of("rollback")) for each in timelines),
        "fallbacks": sum(e.get("source") == "checkpoint" for e in timeline.events_of("rollback")),
        "rebalances": len(timeline.rebalances()),
        "found_slow": sum(
            "cannot keep up" in e.get("why", "") for e in timeline.events_of("resize_abort")
        ),
        "machine_busy": record.get("machine_busy"),
        "drops": record.get("drops"),
    }
    if not scenario.resizes:
        # The mean, so that supersteps which a save lengthens count. The first ones touch new pages.
        warm = timeline.supersteps[len(timeline.supersteps) // 5 :]
        figures["superstep_s"] = statistics.mean(step.seconds for step in warm)
    if timeline.events_of("saved"):
        figures["trail"] = saved_trail(timeline.events)
    if len(ends := [event["t"] for event in timeline.events_of("checkpoint")]) > 1:
        figures["checkpoint_gap_s"] = max(later - end for end, later in zip(ends, ends[1:]))
    if peaks:
        figures |= {"peak_rss_mib": max(peaks), "memory_use": max(peaks) / scenario.memory_mib()}
    if steps[1].get("halo_bytes") and steps[1]["nodes"] == steps[-1]["nodes"]:
        # The very last superstep sends no halos.
        first, last = (
            statistics.median(step["halo_bytes"] for step in some)
            for some in (steps[1:4], steps[-4:-1])
        )
        figures["halo_growth"] = last / first
    return figures | _balance_figures(scenario, timeline)


def figures_of(scenario, record):
    """The figures of the whole run, and a list of those of each resize."""
    timelines = [Timeline(job) for job in record["jobs"]]
    return (
        run_figures(scenario, record, timelines),
        [resize_figures(scenario, record, timelines, i) for i in range(len(scenario.resizes))],
    )
