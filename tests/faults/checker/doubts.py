"""Stricter twins of checks that accept the job's own excuses. These go by the faults dealt."""

import math
from collections import Counter

from .losses import outnumbered, silences_count_since
from .record import ENDINGS, FATAL, SILENCING, SLACK_S
from .releases import a_deadline_left_the_save_on_disk, demands

_OWED_FOR_S = 120 + SLACK_S
_EXIT_WITHIN_S = 10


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
    """A save is given up only for a later checkpoint, or if faults were dealt to two hosts."""
    for rollback in record.events("rollback"):
        t = rollback["t"]
        saved = record.last_save(t)
        if rollback["source"] == "memory" or not saved:
            continue
        step = rollback["step"]
        if step > saved["step"] and record.events("checkpoint", step=step, before=t):
            continue
        if record.went_by_way_of_the_disk(rollback, saved["step"]):
            continue
        if a_deadline_left_the_save_on_disk(record, rollback, saved["step"], saved["t"]):
            continue
        lost = {e["node"] for e in record.events("lost", "set_aside", after=saved["t"], before=t)}
        hit = _killed(record, saved["t"], t) | (lost & _silenced(record, saved["t"], t))
        hit |= {
            node for node in lost if record.was_sick(node, t) or record.poisons(after=t, before=t)
        }
        # A partition names one side, but cuts off the other just as much if that is no larger.
        partitions = record.faults("partition", after=saved["t"], before=t)
        if any(outnumbered(record, partition, t) for partition in partitions):
            hit |= lost
        if len(record.hosts_of(hit)) < 2:
            yield f"save {saved['step']} was given up {record.when(t)} for {sorted(hit)} alone"


def _was_cut_off_by_a_tie(record, node, t):
    """A partition names one side. If that is no smaller and has the coordinator, it may win."""
    leader = record.last("coordinator", before=t)["node"]
    return any(
        leader in partition.nodes and node not in partition.nodes
        for partition in record.faults("partition", after=t - record.failure_timeout, before=t)
        if outnumbered(record, partition, t)
    )


def _kills(record, node, until):
    return sum(node in fault.nodes for fault in record.faults(*FATAL, before=until))


def one_kill_excuses_one_loss(record):
    """A node that was killed once, and came back, is not lost again without a new fault."""
    unexplained = Counter()
    for lost in record.events("lost"):
        node, t = lost["node"], lost["t"]
        # Where the clocks leave it open whether a kill came first, it makes this loss count, but
        # does not excuse it.
        if not _kills(record, node, record.by_our_clock(t, most_lag=math.inf)):
            continue
        if node in _silenced(record, t, t) or _was_cut_off_by_a_tie(record, node, t):
            continue
        if record.was_lately_sick(node, t) or record.poisons(after=t, before=t):
            continue
        unexplained[node] += 1
        if unexplained[node] > max(1, _kills(record, node, record.by_our_clock(t))):
            yield f"{node} was lost again {record.when(t)}: {lost.get('why')}"


def leavers_process_ends_in_time(record):
    """The machine is free by the deadline: its process has ended, whatever the events say."""
    end = max((event["t"] for event in record.history), default=0)
    for demand in demands(record):
        exits = [entry for entry in record.entries("node_exit") if entry["node"] == demand.node]
        starts = [entry for entry in record.entries("node_start") if entry["node"] == demand.node]
        limit = demand.latest + SLACK_S
        if limit > end:
            continue
        if sum(e["t"] <= limit for e in exits) < sum(e["t"] <= demand.t for e in starts):
            yield f"{demand.node} was asked for {record.when(demand.t)}, and outlived its deadline"


def a_released_nodes_process_ends(record):
    """Whoever is told that a node is released expects its machine to be free, deadline or none."""
    end = max((event["t"] for event in record.history), default=0)
    for released in record.events("released"):
        node, told = released["node"], record.told_at(released)
        starts = [e for e in record.entries("node_start") if e["node"] == node and e["t"] <= told]
        exits = [e["t"] for e in record.entries("node_exit") if e["node"] == node]
        limit = told + _EXIT_WITHIN_S
        if limit <= end and sum(t <= limit for t in exits) < len(starts):
            yield f"{node} was released {record.when(told)}, but its process went on"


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


def only_leavers_are_released(record):
    """A node is given back only if it was asked for, or the job has ended."""
    # A request that got no answer may have been acted on, for as many nodes as it asked for.
    unanswered = [command for command in record.commands("release") if _may_take_any(command)]
    owed = [c for c in unanswered for _ in range(int(c["args"][c["args"].index("--any") + 1]))]
    for released in record.events("released"):
        node, t = released["node"], released["t"]
        asked = [demand.t for demand in demands(record) if demand.node == node]
        sent = record.commands("release")
        asked += [command["began"] for command in sent if _names(command, node)]
        if min(asked, default=math.inf) <= record.told_at(released):
            continue
        if record.events(*ENDINGS, after=t - SLACK_S, before=t + SLACK_S):
            continue
        told = record.told_at(released)
        cause = next((c for c in owed if c["began"] <= told < c["t"] + _OWED_FOR_S), None)
        if cause:
            owed.remove(cause)
        else:
            yield f"{node} was released {record.when(t)}, but nobody asked for it"


def _names(command, node):
    return node in ",".join(command["args"]).split(",")


def _may_take_any(command):
    """Refusals say why, and none of them speaks of an answer, or of what may have been granted."""
    is_in_doubt = not command["err"] or "answer" in command["err"] or "may have" in command["err"]
    return "--any" in command["args"] and not command["out"] and is_in_doubt


def only_a_deadline_gives_up_a_copy(record):
    """A leaver that has time left keeps the second copy, if two nodes stay that could hold it."""
    for released in record.events("released"):
        node, t = released["node"], released["t"]
        deadlines = [demand.deadline for demand in demands(record) if demand.node == node]
        if not deadlines or min(deadlines) < t + SLACK_S:
            continue
        before = [poll["answer"] for poll in record.answers("layout") if poll["t"] < t][-1:]
        after = [poll["answer"] for poll in record.answers("status") if poll["began"] > t][:1]
        held = any(node in names for layout in before for names in layout["holders"])
        staying = [n for status in after for n in status["nodes"] if n["state"] != "leaving"]
        # Events that one write to the ledger caused have its version.
        exposed = [e for e in record.events("exposed") if e.get("version") == released["version"]]
        if held and exposed and len(staying) >= 2:
            left = min(deadlines) - t
            yield f"{node} took a second copy with it {record.when(t)}, with {left:.0f} s left"


def _faults_of(record, node, t):
    """Those that a verdict on the node could rest on."""
    silences = record.faults(*SILENCING, after=silences_count_since(record, t), before=t)
    faults = record.faults(*FATAL, before=record.by_our_clock(t)) + silences
    return [
        fault
        for fault in faults
        if node in fault.nodes or (fault.what == "partition" and outnumbered(record, fault, t))
    ]


def a_short_silence_is_no_death(record):
    """Half the failure timeout, which leaves the other half for heartbeats and retransmission."""
    for lost in record.events("lost"):
        node, t = lost["node"], lost["t"]
        faults = _faults_of(record, node, t)
        if record.was_lately_sick(node, t) or record.poisons(after=t, before=t):
            continue
        if faults and all(fault.what in SILENCING for fault in faults):
            seconds = sum(min(fault.ended, t) - fault.began for fault in faults)
            if seconds < record.failure_timeout / 2:
                yield f"{node} was lost {record.when(t)} for {seconds:.1f} s: {lost.get('why')}"


def _was_retired_for_cause(record, node, t):
    return record.was_lately_sick(node, t) and record.events("sick", node=node, before=t)


def a_bad_link_costs_one_end(record):
    for link in record.faults("bad_link"):
        evicted = {
            node
            for node in link.nodes
            for lost in record.events("lost", node=node, after=link.began)
            if _faults_of(record, node, lost["t"]) == [link]
            and not _was_retired_for_cause(record, node, lost["t"])
        }
        if len(evicted) > 1:
            yield f"both of {sorted(evicted)} were lost for their link {record.when(link.began)}"


def fallback_is_the_furthest_checkpoint(record):
    """After a rollback, the last checkpoint written need not be the one that has come furthest."""
    for event in record.events("rollback", "started"):
        t = event["t"]
        furthest = max((e["step"] for e in record.events("checkpoint", before=t)), default=0)
        damaged = {fault.details["step"] for fault in record.faults("damage_checkpoint", before=t)}
        if event["source"] == "memory" or furthest in damaged:
            continue
        if event["step"] < furthest:
            yield f"the job went on from {event['step']} {record.when(t)}, not from {furthest}"
