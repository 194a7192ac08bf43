"""A node goes in time, and is not missed."""

from .record import ENDS, SLACK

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


def release_costs_no_rollback(r):
    released, has_cause = [], False
    for event in r.history:
        kind = event["event"]
        if kind == "released":
            released.append(event)
        elif kind in ("lost", "set_aside", "sick", "last_copy", "fault", "amended", *ENDS):
            has_cause = True
        elif kind in ("rollback", "started"):
            names = [e["node"] for e in released if e["t"] > event["t"] - 10]
            # A coordinator that was cut off may be replaced, and be back before it is lost.
            has_cause = has_cause or any(f.nodes for f in r.faults(event["t"] - 10, event["t"]))
            if kind == "rollback" and names and not has_cause:
                yield "B7", f"a rollback followed the release of {names} {r.at(event['t'])}"
            released, has_cause = [], False


def leavers_go_in_time(r):
    judged = set()
    for node, asked, within, warned in r.demands():
        life = r.life(node, asked)
        if not life or (life, within) in judged:
            continue
        judged.add((life, within))
        took = min(life.ended, r.end) - asked
        span = {"after": asked - SLACK, "before": asked + within + SLACK}
        warned = warned or r.events("warning", node=node, **span)
        text = f"{node} was still there {took:.0f} s after it was asked for,"
        text += " with a warning," if warned else " WITHOUT a warning,"
        if took > max(_LONGEST_S, within) + SLACK:
            yield "B8", f"{text} {r.at(asked + took, asked)}"
        elif took > within + SLACK and not warned:
            yield "D22", f"{text} within {within:.0f} s, {r.at(asked + within, asked)}"


RULES = (released_node_is_not_needed, release_costs_no_rollback, leavers_go_in_time)
