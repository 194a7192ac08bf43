"""Nodes that stay alive and misbehave, and faults of the program, which make no node sick."""

import math

from .losses import silences_count_since
from .record import ENDINGS, FATAL, SILENCING, SLACK_S
from .releases import demands

# From when a node first meets its sickness until it is named, and from then until it has gone.
NAMED_WITHIN_S, GONE_WITHIN_S = 120, 120
MOST_PROCESSES_FOR_A_POISON = 2
_NAMINGS = ("sick", "refused")


def _exit_after(record, node, t):
    return next((e for e in record.entries("node_exit") if e["node"] == node and e["t"] >= t), None)


def _was_asked_for(record, node, before):
    return any(demand.node == node and demand.t <= before for demand in demands(record))


def _was_struck(record, node, after, before):
    faults = record.faults(*FATAL, *SILENCING, after=after, before=before)
    return any(node in fault.nodes for fault in faults)


def _when_due(record, met):
    """The second opinion may need the job to compute its way back from a rollback."""
    if not record.events("rollback", "started", after=met, before=met + NAMED_WITHIN_S):
        return met + NAMED_WITHIN_S
    reached = record.last("step", before=met)
    again = reached and record.first("step", step=reached["step"] + 2, after=met)
    return max(met + NAMED_WITHIN_S, again["t"] + record.failure_timeout if again else 0)


def _had_no_memory_to_join(record, sickness, ended):
    """The job never heard of such a node, and so cannot name it."""
    has_joined = record.events("joined", node=ended["node"])
    is_starved = sickness.details["ailment"] == "failing_allocations"
    return is_starved and ended["code"] > 0 and not has_joined


def only_the_sick_are_blamed(record):
    """A node is named only for a sickness that it has met, a spoilt copy or a poor link."""
    for naming in record.events(*_NAMINGS):
        node, t = naming.get("node"), naming["t"]
        if not node or not naming.get("why"):
            yield f"{naming['event']} {record.when(t)} does not say who or why"
        faults = record.faults("corrupt_spill", before=t)
        faults += record.faults(*SILENCING, after=t - NAMED_WITHIN_S, before=t)
        if not record.was_lately_sick(node, t) and not any(node in fault.nodes for fault in faults):
            yield f"{node} was well, but was blamed {record.when(t)}: {naming.get('why')}"


def the_sick_are_named(record):
    """Unless the sickness soon passed, the job stopped, or the node was reclaimed or struck."""
    for sickness in record.landed("sickness"):
        (node,), met = sickness.nodes, sickness.landed
        ended = _exit_after(record, node, met - SLACK_S)
        gone, due = ended["t"] if ended else math.inf, _when_due(record, met)
        if record.events(*_NAMINGS, node=node, after=sickness.began - SLACK_S, before=due):
            continue
        if sickness.ended < min(gone, due) or record.events(
            *ENDINGS, after=met, before=min(gone, due)
        ):
            continue
        was_struck = _was_struck(record, node, silences_count_since(record, met), gone)
        if gone < due and (_was_asked_for(record, node, gone) or was_struck):
            continue
        if gone < due and _had_no_memory_to_join(record, sickness, ended):
            continue
        yield f"{node} had {sickness.details['ailment']} {record.when(met)}, and was not named"


def the_sick_leave_with_an_error(record):
    """The scheduler must not take a sick node for one that has done its work."""
    end = max((event["t"] for event in record.history), default=0)
    for naming in record.events(*_NAMINGS):
        node, t = naming.get("node"), naming["t"]
        starts = (e["t"] for e in record.entries("node_start") if e["node"] == node and e["t"] < t)
        ended = _exit_after(record, node, max(starts, default=t))
        if (ended["t"] if ended else end) > t + GONE_WITHIN_S:
            yield f"{node} was named {record.when(t)}, and stayed"
        elif ended and ended["code"] == 0 and not _was_asked_for(record, node, ended["t"]):
            yield f"{node} was named {record.when(t)}, but exited with 0"


def wrong_arithmetic_owns_no_tile(record):
    for sickness in record.faults("sickness"):
        if not sickness.details["ailment"].startswith("odd"):
            continue
        for poll in record.answers("layout"):
            if sickness.began < poll["began"] and poll["t"] < sickness.lifted:
                if sickness.nodes[0] in poll["answer"]["owners"]:
                    yield f"{sickness.nodes[0]} is odd, but owns tiles {record.when(poll['t'])}"
                    break


def a_poison_tile_stops_the_job(record):
    """It costs two processes at most, and the job fails with the phase, tile and superstep.

    A kernel that hangs may only be long. The job then names it in a warning, and can be suspended.
    """
    for poison in record.poisons():
        hangs, met = poison.details["ailment"] == "poison_hang", poison.landed - SLACK_S
        failed = record.first("suspended" if hangs else "failed", after=met)
        if not failed:
            yield f"the job did not stop for the poison {record.when(poison.landed)}"
            continue
        span = {"after": met, "before": failed["t"]}
        lost = {event["node"] for event in record.events("lost", **span)}
        # The rig kills a node as it is released, which may be before that node has exited.
        wiped = {node for fault in record.faults("wipe", after=met) for node in fault.nodes}
        lost.update(
            e["node"]
            for e in record.entries("node_exit")
            # Once the job has stopped, all may exit with an error, but none may crash.
            if e["code"] != 0 and met <= e["t"] <= (poison.ended if e["code"] < 0 else failed["t"])
            if not (e["code"] == -9 and e["node"] in wiped)
        )
        cost = sorted(node for node in lost if not _was_struck(record, node, 0, poison.ended))
        if len(cost) > MOST_PROCESSES_FOR_A_POISON:
            yield f"the poison {record.when(poison.landed)} cost {cost}"
        words = ("phase", "tile", f"superstep {poison.details['setting']}")
        told = record.events("warning", **span) if hangs else [failed]
        if not any(all(word in event["why"] for word in words) for event in told):
            yield f"the job stopped {record.when(failed['t'])} without naming the {words}"
