"""Saves, and what a loss may cost."""

import math
from typing import NamedTuple

from .record import FATAL, LEDGER, SILENCING, SLACK_S
from .releases import a_deadline_cut_a_drain_short, a_deadline_left_the_save_on_disk

_SYNC_S = 10  # The longest that a busy disk may take to make an event durable.
_FAULTS_OF_SYNCS = ("hung_mount", "stale_mount", "full_disk")


class Claim(NamedTuple):
    """The job's word that a superstep is on two hosts."""

    t: float
    step: int
    holders: list | None


def _on_two_hosts(record, holders):
    return bool(holders) and all(len(record.hosts_of(names)) >= 2 for names in holders)


def _last_claim(record, t):
    """A save ends with a start, and with an earlier fall back, which is judged in its own turn."""
    since = record.last("started", before=t)
    fallback = record.last("rollback", source="checkpoint", before=math.nextafter(t, 0))
    if fallback and (not since or fallback["t"] > since["t"]):
        since = fallback
    span = {"after": since["t"] if since else -math.inf, "before": t}
    claims = [Claim(event["t"], event["step"], None) for event in record.events("saved", **span)]
    for poll in reversed(record.answers("layout")):
        answer = poll["answer"]
        if span["after"] < poll["began"] and poll["t"] < t and answer["saved_step"]:
            if _on_two_hosts(record, answer["holders"]):
                claims.append(Claim(poll["began"], answer["saved_step"], answer["holders"]))
                break
    return max(claims, key=lambda claim: claim.t, default=None)


def _gone(record, since, until):
    """The nodes whose copies may have been counted at `since`, and were no use at `until`."""
    gone = {e["node"] for e in record.events("lost", "set_aside", after=since, before=until)}
    for fault in record.faults(*FATAL, "corrupt_spill", before=until):
        gone.update(
            node
            for node in fault.nodes
            if not record.events("lost", "released", node=node, after=fault.began, before=since)
        )
    return {node for node in gone if not _was_lost_as_newcomer(record, node, since, until)}


def _was_lost_as_newcomer(record, node, since, until):
    losses = record.events("lost", node=node, after=since, before=until)
    return bool(losses) and all(record.is_newcomer(node, lost["t"]) for lost in losses)


def save_is_on_two_hosts(record):
    """A saved superstep has every tile on two hosts until a loss, or else on two nodes.

    The job may stop calling its last reported save saved only once that is on disk.
    """
    for poll in record.answers("layout"):
        answer = poll["answer"]
        saved = record.last("saved", step=answer["saved_step"], before=poll["t"])
        if not saved and (reported := record.last_save(poll["began"])):
            if not answer["saved_step"] and _is_being_synced(record, reported, poll["began"]):
                continue
            saved = None if record.is_on_disk(reported["step"], poll["t"]) else reported
        if not saved or len(record.hosts_of(answer["owners"])) < 2:
            continue
        span = {"after": saved["t"], "before": poll["t"] + SLACK_S}
        if record.events("lost", "rollback", "started", "suspended", "finished", **span):
            continue
        if _on_two_hosts(record, answer["holders"]):
            continue
        on_two_nodes = all(len(set(names)) > 1 for names in answer["holders"] or [[]])
        if not (on_two_nodes and _was_computed_on_one_host(record, saved)):
            yield f"superstep {saved['step']} is not on two hosts {record.when(poll['t'])}"


def _is_being_synced(record, saved, t):
    """A save is shown only once its event is durable, which is after a client can first read it.

    That is over once it has been shown, or the history has an event that was drafted after this one
    was read, since the history is written one batch at a time. At the latest it is over `_SYNC_S`
    after the event was read, or after the end of a fault that was dealt to the job's disk.
    """
    read = record.told_at(saved)
    cures = [
        fault.ended
        for fault in record.faults(after=saved["t"], before=t)
        if fault.details.get("ailment", fault.what) in _FAULTS_OF_SYNCS
    ]
    if t > max([read, *cures]) + _SYNC_S:
        return False
    polls = record.answers("layout") + record.answers("status")
    # A status with a note was read from the history, and is not the coordinator's word.
    shown = (p["answer"] for p in polls if saved["t"] < p["t"] < t and not p["answer"].get("note"))
    if any(answer["saved_step"] >= saved["step"] for answer in shown):
        return False
    return not any(read < event["t"] and record.told_at(event) < t for event in record.history)


def _was_computed_on_one_host(record, saved):
    """By the owners in that superstep's layout or, if no client saw it, by all who had joined."""
    step = record.last("step", step=saved["step"], before=saved["t"]) or saved
    shown = (poll["answer"] for poll in record.answers("layout"))
    owners = next(
        (a["owners"] for a in shown if a["layout"] == step.get("layout") and a["owners"]), None
    )
    joined = [event["node"] for event in record.events("joined", before=step["t"])]
    return len(record.hosts_of(owners or joined)) < 2


def _is_owed(record, claim, t):
    """Whether every tile of the save must still have had a copy then."""
    gone = _gone(record, claim.t, t)
    owed = len(record.hosts_of(gone)) <= 1 and not _was_alone(record, claim.t)
    # A leaver hands its copies to somebody, who may be among those that are gone.
    useless = gone | {event["node"] for event in record.events("released", after=claim.t, before=t)}
    return owed or (claim.holders and all(set(names) - useless for names in claim.holders))


def a_stop_keeps_the_save(record):
    """A job that stops first writes its last save as a checkpoint, if it still has all of it."""
    for failed in record.events("failed", "suspended"):
        t, claim = failed["t"], _last_claim(record, failed["t"])
        if not claim or not _is_owed(record, claim, t) or "cancel" in failed.get("why", ""):
            continue
        kept = max((e["step"] for e in record.events("checkpoint", before=t + SLACK_S)), default=0)
        if kept < claim.step:
            yield f"the job stopped {record.when(t)} with save {claim.step}, and kept only {kept}"


def rollback_keeps_the_save(record):
    """While every tile has a copy, a rollback is from memory and to the last save, or further."""
    for rollback in record.events("rollback"):
        claim = _last_claim(record, rollback["t"])
        if not claim:
            continue
        gone, owed = _gone(record, claim.t, rollback["t"]), _is_owed(record, claim, rollback["t"])
        in_memory = rollback["source"] == "memory"
        reported = record.events("checkpoint", step=rollback["step"], before=rollback["t"])
        owed = owed and not (reported and rollback["step"] > claim.step)
        owed = owed and not record.went_by_way_of_the_disk(rollback, claim.step)
        owed = owed and not a_deadline_left_the_save_on_disk(record, rollback, claim.step, claim.t)
        if (owed and not in_memory) or (in_memory and rollback["step"] < claim.step):
            yield (
                f"superstep {claim.step} was saved and {sorted(gone)} went, but the job went back "
                f"to {rollback['step']} from {rollback['source']} {record.when(rollback['t'])}"
            )


def _was_alone(record, t):
    step = record.last("step", before=t)
    return step is not None and step["nodes"] < 2


def fallback_is_the_newest_checkpoint(record):
    """Without a save, the job goes on from the newer of its two checkpoints that is whole."""
    for event in record.events("rollback", "started"):
        if event["source"] == "memory":
            continue
        damage = record.faults("damage_checkpoint", before=event["t"])
        damaged = {
            step
            for step, since in ((fault.details["step"], fault.began) for fault in damage)
            if not record.events("checkpoint", step=step, after=since, before=event["t"])
        }
        kept = [e["step"] for e in record.events("checkpoint", before=event["t"])][-2:]
        whole = [step for step in kept if step not in damaged]
        went = f"the job went on from {event['source']} {event['step']} {record.when(event['t'])}"
        if event["source"] == "checkpoint" and event["step"] in damaged:
            yield f"{went}, which is damaged"
        elif whole and event["step"] < whole[-1]:
            yield f"{went}, though checkpoint {whole[-1]} is whole"


def outnumbered(record, partition, t):
    """Whether other losses had left the far side of a partition no larger than the near one."""
    status = record.status_before(partition.began)
    working = {node["name"] for node in status["nodes"] if node["tiles"]} if status else set()
    since = partition.began - 3 * record.failure_timeout
    hit = {node for fault in record.faults(after=since, before=t) for node in fault.nodes}
    hit.update(event["node"] for event in record.events("released", after=since, before=t))
    return len(working - hit) <= len(partition.nodes)


def silences_count_since(record, t):
    """A verdict needs a coordinator and the ledger, so it can come long after the silence."""
    step = record.last("step", before=t - 3 * record.failure_timeout)
    since = step["t"] if step else -math.inf
    for outage in reversed(record.faults(*LEDGER, before=t)):
        since = min(since, outage.began) if outage.ended >= since else since
    return since


def only_the_faulty_are_lost(record):
    """A node is evicted only if it was killed or silenced, or is at one end of a bad link."""
    for lost in record.events("lost"):
        node, t = lost["node"], lost["t"]
        if any(node in fault.nodes for fault in record.faults(*FATAL, before=t)):
            continue
        if any(entry["node"] == node and entry["t"] <= t + SLACK_S for entry in _exits(record)):
            continue
        if _was_left_by_run(record, node, t) or record.was_lately_sick(node, t):
            continue
        if record.poisons(after=t, before=t):  # How many it may cost is checked elsewhere.
            continue
        faults = record.faults(*SILENCING, after=silences_count_since(record, t), before=t)
        if any(node in fault.nodes for fault in faults):
            continue
        if not any(f.what == "partition" and outnumbered(record, f, t) for f in faults):
            yield f"{node} was healthy, but was lost {record.when(t)}: {lost.get('why')}"


def _exits(record):
    return [entry for entry in record.entries("node_exit") if entry["code"] != 0]


def _was_left_by_run(record, node, t):
    """Whether the node belonged to a `bellows run` that has been killed since."""
    joined = record.last("joined", node=node, before=t)
    return bool(joined and record.faults("kill_run", after=joined["t"], before=t))


def rollback_has_a_cause(record):
    """Only a working node's fault rolls back: never a newcomer's, a release or the ledger.

    The exception is a release whose deadline leaves no time to move the tiles.
    """
    for rollback in record.events("rollback"):
        t = rollback["t"]
        step = record.last("step", before=t)
        earlier = record.last("rollback", "started", before=step["t"]) if step else None
        since = earlier["t"] if earlier else -math.inf
        losses = record.events("lost", after=since, before=t)
        if any(not record.is_newcomer(lost["node"], lost["t"]) for lost in losses):
            continue
        if _verdict_may_have_lapsed(record, t) or _a_task_was_overdue(record, since, t):
            continue
        if a_deadline_cut_a_drain_short(record, rollback):
            continue
        if not _took_over_from_a_faulty_node(record, since, t):
            names = [lost["node"] for lost in losses]
            yield f"a rollback {record.when(t)}, though only newcomers were lost: {names}"


def _a_task_was_overdue(record, since, t):
    """A node whose kernel hangs or fails is set aside, so that another can try the same tile."""
    aside = record.events("set_aside", after=since, before=t)
    is_poisoned = record.poisons(after=t, before=t)
    return any(is_poisoned or record.was_sick(event["node"], t) for event in aside)


def _verdict_may_have_lapsed(record, t):
    """Its eviction is taken back if the ledger stays away, but the job has stopped by then."""
    span = {"after": silences_count_since(record, t), "before": t}
    faults = record.faults(*SILENCING, **span) if record.faults(*LEDGER, **span) else []
    just_before = math.nextafter(t, 0)
    return any(not record.is_newcomer(node, just_before) for f in faults for node in f.nodes)


def _took_over_from_a_faulty_node(record, since, until):
    terms = record.events("coordinator", before=until)
    return any(
        new["t"] >= since and (old["node"] in fault.nodes or fault.what == "partition")
        for old, new in zip(terms, terms[1:])
        for fault in record.faults(*FATAL, *SILENCING, after=old["t"], before=new["t"])
    )
