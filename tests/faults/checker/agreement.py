"""`status`, `layout` and the history are three views of one job, and must tell the same story."""

from collections import Counter

from .record import LEDGER, SLACK_S

FEW_SECONDS = 5
DECISIONS = ("joined", "resize_commit", "released", "lost", "coordinator")


def _owners(record):
    polled = (poll["answer"] for poll in record.answers("layout"))
    return {answer["layout"]: answer["owners"] for answer in polled if answer["owners"]}


def _coordinators_answers(record):
    return [poll for poll in record.answers("status") if not poll["answer"]["note"]]


def status_shows_one_layout(record):
    """The tiles that `status` counts for each node are those of the layout that it names."""
    owners = _owners(record)
    for poll in _coordinators_answers(record):
        status = poll["answer"]
        if status["state"] != "running" or status["layout"] not in owners:
            continue
        shown = {node["name"]: node["tiles"] for node in status["nodes"] if node["tiles"]}
        if shown != Counter(owners[status["layout"]]):
            yield f"status has {shown} for layout {status['layout']} {record.when(poll['t'])}"


def supersteps_use_committed_layouts(record):
    """A superstep runs under a layout that was committed before, on no node that had gone."""
    owners = _owners(record)
    for step in record.events("step"):
        number, t = step["layout"], step["t"]
        made = record.first("resize_commit", "restoring", "rollback", "started", layout=number)
        if not made or made["t"] > t:
            yield f"a superstep ran under layout {number} before its commit {record.when(t)}"
            continue
        resumed = record.last("rollback", "started", before=t)["t"]
        gone = record.events("released", after=made["t"], before=t - SLACK_S)
        gone += record.events("lost", after=made["t"], before=resumed)
        if ghosts := {event["node"] for event in gone}.intersection(owners.get(number, ())):
            yield f"a superstep ran on {sorted(ghosts)}, which had gone {record.when(t)}"


def status_claims_only_what_happened(record):
    """A save or a checkpoint that `status` reports is in the history."""
    for poll in record.answers("status"):
        for kind in ("saved", "checkpoint"):
            step = poll["answer"][f"{kind}_step"]
            # A job that goes on from a superstep holds it as its save.
            told = record.events(kind, "rollback", "started", step=step, before=poll["t"] + SLACK_S)
            if step and not told:
                yield f"status has {kind}_step {step} {record.when(poll['t'])}, unlike the history"


def a_term_has_one_coordinator(record):
    leaders = {}
    for poll in _coordinators_answers(record):
        term, name = poll["answer"]["term"], poll["answer"]["coordinator"]
        if leaders.setdefault(term, name) != name:
            yield f"{leaders[term]} and {name} both led term {term} {record.when(poll['t'])}"


def _effects(record, event):
    """When a client was told of it, and when the node that it released went."""
    told = record.told_at(event)
    if event["event"] != "released":
        return [told]
    joined = record.last("joined", node=event["node"], before=event["t"])
    exits = (e for e in record.entries("node_exit") if (e["node"], e["code"]) == (event["node"], 0))
    went = [e["t"] for e in exits if joined and e["t"] > record.told_at(joined)]
    return [told, min([told, *went])]


def nothing_is_decided_without_the_ledger(record):
    """Joins, commits, releases and verdicts wait for etcd. So this fails if an outage was none."""
    members = max((entry["members"] for entry in record.entries("ledger")), default=1)
    down = {}
    for outage in record.faults(*LEDGER):
        runs = [run["t"] for run in record.entries("run") if run["t"] > outage.began]
        until = min([outage.lifted, *runs]) if outage.what == "ledger_kill" else outage.lifted
        for event in record.events(*DECISIONS):
            within = (t for t in _effects(record, event) if outage.began + SLACK_S <= t <= until)
            if (t := next(within, None)) is None:
                continue
            away = down.setdefault(id(event), set())
            away.add(outage.details.get("member"))
            if 2 * len(away) > members:
                yield f"{event['event']} {record.when(t)}, during a {outage.what}"


def status_answers_promptly(record):
    """`status` answers within a few seconds, whoever is silent."""
    for poll in record.entries("status"):
        if (took := poll["t"] - poll["began"]) > FEW_SECONDS:
            yield f"status took {took:.1f} s {record.when(poll['t'])}"
