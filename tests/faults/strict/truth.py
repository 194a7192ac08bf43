"""The history, `status`, commands and exit codes say what happened."""

import json
import re
from math import inf

from .record import ENDS, SLACK

_GOOD_ENDS = ("finished", "suspended")


def history_is_whole(r):
    done, gaps = 0, []
    for event in r.history:
        if event["event"] == "step" and event["step"] != done + 1:
            gaps.append(f"step {event['step']} follows {done} {r.at(event['t'])}")
        done = event["step"] if event["event"] in ("step", "rollback", "started") else done
    if gaps:
        yield "D45", f"{gaps[0]}, and there are {len(gaps) - 1} more such gaps"
    final = r.of["history"][-1]["events"] if r.of["history"] else []
    for entry in r.of["event"] if final else ():
        if final[entry["index"] : entry["index"] + 1] != [entry["event"]]:
            yield "D45", f"event {entry['index']} was taken back: {entry['event']}"
            break


def exit_codes_are_true(r):
    wiped = {node for e in r.of["fault"] if e["what"] == "wipe" for node in e["nodes"]}
    for node, began, ended, code, err in (life for life in r.lives if life.code is not None):
        span, then = {"after": began, "before": ended + SLACK}, f"{r.at(ended)}: {err}"
        struck = [f for f in r.faults(began, ended) if node in f.nodes or not f.nodes]
        struck = {*struck} & {*r.causes(node, ended)}
        is_over = _was_in(r, ("failed",), span) or r.events("amended", **span)
        if code == 0:
            if not _was_free(r, node, span) and r.events("joined", node=node, **span):
                yield "D49", f"{node} exited with 0, unreleased, {then}"
        elif not struck and not is_over and not (node in wiped and code == -9):
            yield "D49", f"{node}, healthy, exited with {code} {then}"
        elif code < 0 and code not in (-9, -15):
            if not any(re.search("kernel|poison|alloc", fault.what) for fault in struck):
                yield "CRASH", f"{node} died of signal {-code} {then}"


def status_is_true(r):
    told = set()
    for poll in r.of["status"]:
        for lie in _lies_of(r, poll):
            if (gist := re.sub(r"\d+", "", lie)) not in told:
                told.add(gist)
                yield "D46", f"{lie} {r.at(poll['t'])}"


def failures_are_one_line(r):
    for command in r.of["command"] + r.of["layout"]:
        code, err = command["code"], command["err"]
        if code != 0 and (code not in (1, 2) or len(err.splitlines()) != 1):
            yield "D48", f"{command['verb']} exited with {code} {r.at(command['t'])}: {err!r}"


def checkpoint_keeps_its_word(r):
    for command in _successes(r, "checkpoint"):
        step = int(re.search(r"\d+", command["out"])[0])
        if not r.events("checkpoint", step=step, **_span_of(command)):
            yield "D50", f"the history has no new checkpoint {step} {r.at(command['t'])}"


def suspend_keeps_its_word(r):
    starts = [entry["t"] for entry in r.of["node_start"] + r.of["run"]]
    starts += [command["began"] for command in r.commands("submit")]
    for command in _successes(r, "suspend"):
        t = command["t"]
        resumed = min((start for start in starts if start > command["began"]), default=inf)
        if not _was_in(r, ENDS, _span_of(command)):
            yield "D50", f"suspend succeeded {r.at(t)}, but the history does not say so"
        if r.events("step", after=t + SLACK, before=resumed):
            yield "D50", f"suspend succeeded {r.at(t)}, but the job went on by itself"


def cancel_keeps_its_word(r):
    for command in _successes(r, "cancel"):
        if r.events("step", "finished", "rollback", after=command["t"] + SLACK):
            yield "D51", f"cancel succeeded {r.at(command['t'])}, but the job went on"


def release_keeps_its_word(r):
    for command in (c for c in _successes(r, "release") if "--wait" in c["args"]):
        span = _span_of(command)
        for node in json.loads(command["out"].splitlines()[0])["names"]:
            joined = r.last("joined", node=node, before=command["began"])
            since = span | {"after": joined["t"] if joined else -inf}
            if not r.events("released", node=node, **since) and not _was_in(r, _GOOD_ENDS, span):
                yield "D23", f"release --wait returned without {node} {r.at(command['t'])}"


def release_gives_what_was_asked(r):
    for command in (c for c in r.commands("release") if c["out"] and "--names" in c["args"]):
        asked = command["args"][command["args"].index("--names") + 1].split(",")
        if set(given := json.loads(command["out"].splitlines()[0])["names"]) != set(asked):
            yield "D20", f"{asked} were asked for, and {given} given {r.at(command['t'])}"


def report_works(r):
    for command in (c for c in r.commands("report") if c["code"] != 0):
        yield "D54", f"report failed {r.at(command['t'])}: {command['err'].strip()}"


def trials_held(r):
    for trial in (trial for trial in r.of["trial"] if not trial["held"]):
        yield trial["promise"], f"did not hold {r.at(trial['t'])}: {trial['what'].strip()}"


def _was_free(r, node, span):
    return r.events("released", node=node, **span) or _was_in(r, _GOOD_ENDS, span)


def _was_in(r, states, span):
    """Whether the job was in one of these states at some time of the span."""
    state = r.last(*ENDS, "rollback", "started", before=span["after"])
    return r.events(*states, **span) or (state and state["event"] in states)


def _span_of(command):
    return {"after": command["began"] - SLACK, "before": command["t"] + SLACK}


def _lies_of(r, poll):
    if poll["t"] - poll["began"] > 5:
        yield "status took over 5 s"
    if not (status := poll["answer"]):
        yield f"status failed: {poll['err'].strip()}"
        return
    for kind in ("saved", "checkpoint"):
        step = status[f"{kind}_step"]
        if step and not r.events(kind, "rollback", "started", step=step):
            yield f"status has {kind}_step {step}, which the history never has"
    if status["state"] in ENDS and not r.events(status["state"]):
        yield f"status says {status['state']}, which the history never does"


def _successes(r, verb):
    return [command for command in r.commands(verb) if command["code"] == 0]


RULES = (
    history_is_whole,
    exit_codes_are_true,
    status_is_true,
    failures_are_one_line,
    checkpoint_keeps_its_word,
    suspend_keeps_its_word,
    cancel_keeps_its_word,
    release_keeps_its_word,
    release_gives_what_was_asked,
    report_works,
    trials_held,
)
