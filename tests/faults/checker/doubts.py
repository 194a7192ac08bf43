"""Stricter twins of checks that accept the job's own excuses. These go by the faults dealt."""

import math

from .losses import outnumbered
from .record import FATAL, SILENCING, SLACK_S
from .releases import demands


def _silenced(record, since, until):
    """A verdict can trail its silence by the timeouts, and by any time without a superstep."""
    step = record.last("step", before=since - 3 * record.failure_timeout)
    faults = record.faults(*SILENCING, after=step["t"] if step else -math.inf, before=until)
    return {node for fault in faults for node in fault.nodes}


def _killed(record, since, until):
    """The nodes killed by `until` that the job had not yet written off at `since`."""
    return {
        node
        for fault in record.faults(*FATAL, "corrupt_spill", before=until)
        for node in fault.nodes
        if not record.events("lost", "released", node=node, after=fault.began, before=since)
    }


def fallback_needs_two_faults(record):
    """A save is given up only if two hosts were hit, whatever `lost` and `exposed` say."""
    for rollback in record.events("rollback"):
        t = rollback["t"]
        saved = record.last("saved", "started", before=t)
        if rollback["source"] == "memory" or not saved or saved["event"] != "saved":
            continue
        if any(saved["t"] <= demand.deadline <= t for demand in demands(record)):
            continue
        lost = {event["node"] for event in record.events("lost", after=saved["t"], before=t)}
        hit = _killed(record, saved["t"], t) | (lost & _silenced(record, saved["t"], t))
        # A partition names one side, but cuts off the other just as much if that is no larger.
        partitions = record.faults("partition", after=saved["t"], before=t)
        if any(outnumbered(record, partition, t) for partition in partitions):
            hit |= lost
        if len(record.hosts_of(hit)) < 2:
            yield f"save {saved['step']} was given up {record.when(t)} for {sorted(hit)} alone"


def one_kill_excuses_one_loss(record):
    """A node that was killed once, and came back, is not lost again without a new fault."""
    for lost in record.events("lost"):
        node, t = lost["node"], lost["t"]
        kills = [fault for fault in record.faults(*FATAL, before=t) if node in fault.nodes]
        if not kills or node in _silenced(record, t, t):
            continue
        since = {"after": kills[0].began, "before": t}
        silences = [f for f in record.faults(*SILENCING, **since) if node in f.nodes]
        if len(record.events("lost", node=node, **since)) > len(kills) + len(silences):
            yield f"{node} was lost again {record.when(t)}: {lost.get('why')}"


def leavers_process_ends_in_time(record):
    """The machine is free by the deadline: its process has ended, whatever the events say."""
    end = max((event["t"] for event in record.history), default=0)
    for demand in demands(record):
        exits = [entry for entry in record.entries("node_exit") if entry["node"] == demand.node]
        starts = [entry for entry in record.entries("node_start") if entry["node"] == demand.node]
        limit = demand.deadline + SLACK_S
        if demand.warned or limit > end:
            continue
        if sum(e["t"] <= limit for e in exits) < sum(e["t"] <= demand.t for e in starts):
            yield f"{demand.node} was asked for {record.when(demand.t)}, and outlived its deadline"


def leaver_never_returns_to_work(record):
    """A demand outlives an eviction. Most rounds end too soon to show that by the deadline."""
    for demand in demands(record):
        exits = (e["t"] for e in record.entries("node_exit") if e["node"] == demand.node)
        ended = min((t for t in exits if t >= demand.t), default=math.inf)
        lost = record.first("lost", node=demand.node, after=demand.t, before=ended)
        back = lost and record.first("joined", node=demand.node, after=lost["t"], before=ended)
        for poll in record.answers("status") if back else ():
            states = {node["name"]: node["state"] for node in poll["answer"]["nodes"]}
            if back["t"] < poll["began"] and poll["t"] < ended:
                if states.get(demand.node) == "active":
                    yield f"{demand.node} was asked for, but works again {record.when(poll['t'])}"
                    break
