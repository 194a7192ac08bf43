"""Every wait ends, nothing crashes, and the sick are told from the healthy."""

from math import inf

from .record import ENDS, SLACK


def waits_end(r):
    for entry in r.of["gave_up"]:
        yield "HANG", f"gave up waiting for {entry['what']} {r.at(entry['t'])}"
    for command in r.of["command"]:
        began, t = command["began"], command["t"]
        if t - began > 180:
            yield "HANG", f"{command['verb']} took {t - began:.0f} s {r.at(t, began)}"


def nodes_end_with_the_job(r):
    for life in r.lives:
        gone = min(life.ended, r.end)
        for end in r.events(*ENDS, after=life.began + SLACK, before=gone - 60)[:1]:
            if not r.events("joined", node=life.node, after=end["t"], before=gone):
                late = f"`{end['event']}` by {gone - end['t']:.0f} s"
                yield "HANG", f"{life.node} outlived {late} {r.at(gone, end['t'])}"


def no_log_tells_of_a_crash(r):
    for entry in r.of["crash"]:
        yield "CRASH", f"{entry['log']}: {entry['line']}"


def the_sick_leave_with_an_error(r):
    for life in r.lives:
        gone = min(life.ended, r.end)
        for named in r.events("sick", "refused", node=life.node, after=life.began, before=gone)[:1]:
            if gone > named["t"] + 120 or life.code == 0:
                later = f"{gone - named['t']:.0f} s later its code was {life.code}"
                yield "D39", f"{life.node} was named {named['event']}, and {later} {r.at(gone)}"


def the_sick_are_named(r):
    for fault in (f for f in r.all_faults if f.what in r.sicknesses and f.landed and f.nodes):
        node, met = fault.nodes[0], fault.landed
        life = r.life(node, met)
        lasted = min(fault.ended, life.ended if life else inf, r.end) - met
        if lasted > 120 and not r.events("sick", "refused", node=node, before=met + 120):
            yield "D38", f"{node} had {fault.what} for {lasted:.0f} s, unnamed, {r.at(met)}"


def the_healthy_are_not_blamed(r):
    for event in r.events("lost", "sick", "refused"):
        node, t = event["node"], event["t"]
        life = r.life(node, t)
        causes = r.causes(node, t)
        was_struck = any(node in fault.nodes for fault in causes)
        if not life or was_struck or r.events("amended", after=life.began, before=t):
            continue
        lately = {*causes} & {*r.faults(t - 120, t + SLACK)}
        text = f"{node} was healthy, but {event['event']} {r.at(t)}: {event.get('why')}"
        if event["event"] != "lost":
            yield "D40", text
        elif life.code and life.ended <= t and any(d.node == node for d in r.demands()):
            yield "D24", f"{node} was asked for, and exited with {life.code} {r.at(t)}: {life.err}"
        elif not any(fault.what == "partition" or "poison" in fault.what for fault in lately):
            if not r.events("sick", node=node):
                yield "D33", text


def few_are_retired(r):
    for named in r.events("sick"):
        lately = r.events("sick", after=named["t"] - 600, before=named["t"])
        workers = {node for poll in r.polls("layout") for node in poll["answer"]["owners"]}
        if len({event["node"] for event in lately} & workers) > 8:
            yield "D44", f"over eight nodes were retired in ten minutes {r.at(named['t'])}"
            return


RULES = (
    few_are_retired,
    waits_end,
    nodes_end_with_the_job,
    no_log_tells_of_a_crash,
    the_sick_leave_with_an_error,
    the_sick_are_named,
    the_healthy_are_not_blamed,
)
