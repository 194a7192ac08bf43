"""A node goes in time, and is not missed."""

import re
from itertools import pairwise
from math import inf

from .record import ENDS, SLACK
from .saves import save_only_in_memory

_LONGEST_S = 120


def released_node_is_not_needed(r):
    for release in r.events("released"):
        node, t = release["node"], release["t"]
        back = r.first_time("joined", node=node, after=t)
        until = min(back, r.first_time(*ENDS, after=t - SLACK))
        # In a recovery, `layout` still names a dead process, which may have had this name.
        if lost := r.last("lost", node=node, before=t):
            t = max(t, r.first_time("rollback", after=lost["t"], default=t))
        for poll in r.polls("layout"):
            if t + SLACK < poll["began"] and poll["t"] < min(until, t + 30):
                if node in poll["answer"]["owners"] or [node] in poll["answer"]["holders"]:
                    yield "B7", f"{node} was released, but is needed {r.at(poll['t'])}"
                    break


def release_keeps_the_save_safe(r):
    """By the first layout after it. After a loss, only for the tiles that the node held."""
    shown = [(p["began"], p["t"], p["answer"]["holders"]) for p in r.polls("layout")]
    for release in r.events("released"):
        node, t = release["node"], release["t"]
        save = save_only_in_memory(r, t, t)
        later = next(((end, held) for began, end, held in shown if began > t and held), None)
        if (
            not save
            or not later
            or r.events("lost", "set_aside", *ENDS, after=t, before=later[0] + SLACK)
        ):
            continue
        since = max(save["t"], life.began if (life := r.life(node, t)) else -inf)
        earlier = [held for began, end, held in shown if since < began and end < t and held][-1:]
        was_whole = not r.events("lost", "set_aside", after=save["t"], before=t)
        for tile, names in enumerate(later[1]):
            if len({*names} - {node}) < 2 and (was_whole or any(node in h[tile] for h in earlier)):
                left = f"tile {tile} of save {save['step']} on {names} alone, and not on disk,"
                yield "D62", f"{node} was released with {left} {r.at(t)}"
                break


def unaided_exit_keeps_the_save_safe(r):
    """The same rule binds a leaver that goes at its deadline, with nobody to release it."""
    shown = [poll for poll in r.polls("layout") if poll["answer"]["holders"]]
    for node, _, t, _, err in r.lives:
        save = "not released by its deadline" in (err or "") and save_only_in_memory(r, t, t)
        if not save or r.events("released", node=node, after=t - SLACK, before=t):
            continue
        near = [p["answer"]["holders"] for p in shown if abs(p["t"] - t) < SLACK]
        for tile, seen in enumerate(zip(*near)):
            if node in seen[0] and all(len({*names} - {node}) < 2 for names in seen):
                yield "D62", f"{node} left with tile {tile} of save {save['step']} {r.at(t)}"
                break


def release_costs_no_rollback(r):
    """Only a fault that was dealt is a cause, as what the job says of itself excuses nothing."""
    for rollback in r.events("rollback"):
        t = rollback["t"]
        # A loss stops the job within a few supersteps, however long it then takes to recover.
        step = r.last("step", before=t)
        since = min(step["t"] if step else -inf, t - 10)
        names = [event["node"] for event in r.events("released", after=since, before=t)]
        if not names or r.events(*ENDS, "amended", after=since, before=t):
            continue
        hit = {e["node"] for e in r.events("lost", "set_aside", "sick", after=since, before=t)}
        # A coordinator that was cut off may be replaced, and be back before it is lost.
        terms = r.events("coordinator", before=t)
        hit |= {old["node"] for old, new in pairwise(terms) if new["t"] >= since}
        faults = r.faults(since - 120, t + SLACK)
        if not any(hit & {*f.nodes} or hit and _may_cost_any_node(f) for f in faults):
            yield "B7", f"a rollback followed the release of {names} {r.at(t, since)}"


def _may_cost_any_node(fault):
    return fault.what == "partition" or "poison" in fault.what


def leavers_go_in_time(r):
    """With no slack, as a scheduler gives none."""
    due = {}
    for node, asked, within, warned in r.demands():
        life = r.life(node, asked)
        if not life or asked + within >= due.get(life, inf):
            continue
        took = min(life.ended, r.end) - asked
        span = {"after": asked - SLACK, "before": asked + within + SLACK}
        warned = warned or any(_names(warning, node) for warning in r.events("warning", **span))
        if not warned or took > max(_LONGEST_S, within):  # A warning excuses no later demand.
            due[life] = asked + within
        text = f"{node} was still there {took:.2f} s after it was asked for,"
        text += " with a warning," if warned else " WITHOUT a warning,"
        if took > max(_LONGEST_S, within):
            yield "B8", f"{text} {r.at(asked + took, asked)}"
        elif took > within and not warned:
            yield "D22", f"{text} within {within:.0f} s, {r.at(asked + within, asked)}"


def deadline_is_kept_to(r):
    """As `status` shows it, for as long as the process lives."""
    due, told = {}, set()
    for poll in (poll for poll in r.polls("status") if _is_live(poll["answer"])):
        for node in poll["answer"]["nodes"]:
            process, left = (node["name"], node.get("pid")), node.get("deadline_in_s")
            earliest, seen = due.get(process, (inf, inf))
            if left is None:
                is_later = seen < poll["began"] and node["state"] == "active"
            else:
                is_later = left > 0 and poll["began"] + left > earliest + SLACK
                due[process] = min((earliest, seen), (poll["t"] + left, poll["t"]))
            if is_later and process not in told:
                told.add(process)
                now = f"is {node['state']} with {left} s left"
                was = f"was due in {earliest - poll['t']:.0f} s"
                yield "D21", f"{node['name']} {was}, and {now} {r.at(poll['t'], seen)}"


def _is_live(status):
    return not status["note"] and status["state"] not in ENDS


def _names(warning, node):
    """One warning may be of several leavers, and has a field for only the first."""
    others = re.search(r"may be late, and so may (.*?)\. ", warning["why"])
    named = [warning.get("node"), *(others[1].split(", ") if others else ())]
    return "deadline" in warning and node in named


RULES = (
    released_node_is_not_needed,
    release_keeps_the_save_safe,
    unaided_exit_keeps_the_save_safe,
    release_costs_no_rollback,
    leavers_go_in_time,
    deadline_is_kept_to,
)
