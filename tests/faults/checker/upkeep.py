"""A job must keep making saves and checkpoints. Other checks hold it only to those that it made."""

from .record import SILENCING, SLACK_S
from .timing import resizes

# How far past its time a save may be, in seconds and in supersteps. It is late if beyond both.
SAVE_GRACE_S, SAVE_GRACE_STEPS = 30, 10
# The longest that the default leaves between two saves.
DEFAULT_SAVE_GAP_S = 180
WARN_OF_A_SAVE_WITHIN_S = 150
CHECKPOINT_GRACE_S, DEFAULT_CHECKPOINT_GAP_S = 60, 600


def _calm_supersteps(record):
    """How long each took, by the time of its end, if it ran on two hosts with the links to itself.

    Saves give way to resizes, and cannot reach a node that is silent.
    """
    moves, began, calm = list(resizes(record)), None, {}
    for event in record.history:
        if event["event"] not in ("step", "rollback", "started"):
            continue
        t = event["t"]
        if event["event"] == "step" and began and event["nodes"] > 1:
            is_moving = any(first < t and began < last for first, last, _ in moves)
            if not is_moving and not record.faults(*SILENCING, after=began, before=t):
                calm[t] = t - began
        began = t
    return calm


def saves_go_on(record):
    """The first save is due at once, as is one after a fall back. Others keep their interval."""
    every = record.job.get("save_every")
    if every == 0:
        return
    calm = _calm_supersteps(record)
    steps_to_go, seconds_to_go, late_steps, late_s = 0, 0, 0, 0
    for event in record.history:
        kind = event["event"]
        if kind == "saved":
            steps_to_go, seconds_to_go = (every, 0) if every else (0, DEFAULT_SAVE_GAP_S)
            late_steps = late_s = 0
        elif kind in ("rollback", "started") and event["source"] != "memory":
            steps_to_go = seconds_to_go = 0
        elif kind == "step" and (took := calm.get(event["t"])) is not None:
            if steps_to_go <= 0 and seconds_to_go <= 0:
                late_steps, late_s = late_steps + 1, late_s + took
            steps_to_go, seconds_to_go = steps_to_go - 1, seconds_to_go - took
            if late_s > SAVE_GRACE_S and late_steps > SAVE_GRACE_STEPS:
                yield f"a save is {late_steps} calm supersteps overdue {record.when(event['t'])}"
                return


def _droughts(record, kind, hindrances):
    """At the end of each superstep, how long the job has computed since the last such event."""
    began, waited = None, 0
    for event in record.history:
        t = event["t"]
        if event["event"] == "step" and began:
            if not record.faults(*hindrances, after=began, before=t):
                waited += t - began
            yield event, waited
        began = t if event["event"] in ("step", "rollback", "started") else began
        waited = 0 if event["event"] in (kind, "started") else waited


def a_late_save_is_warned_of(record):
    """Resizes may hold saves back, but the user must hear of the work that is then at risk."""
    every = record.job.get("save_every")
    if every is not None and not 0 < every < 10:
        return
    limit = WARN_OF_A_SAVE_WITHIN_S if every else DEFAULT_SAVE_GAP_S + SAVE_GRACE_S
    for step, waited in _droughts(record, "saved", SILENCING):
        if waited > limit and step["nodes"] > 1:
            last = record.last("saved", "started", before=step["t"])
            warnings = record.events("warning", after=last["t"], before=step["t"])
            if not any("a save is late" in warning["why"] for warning in warnings):
                yield f"no save for {waited:.0f} s, and no warning, {record.when(step['t'])}"
                return


def checkpoints_go_on(record):
    """They keep their interval, however nodes come and go, and whichever of them are sick.

    Only time in which the job computes counts, with its disk in order and no node silent. A slow
    store is allowed for by the quickest checkpoint that it took.
    """
    every = record.job.get("checkpoint_every", DEFAULT_CHECKPOINT_GAP_S)
    takes = min((event.get("took_s", 0) for event in record.events("checkpoint")), default=0)
    for step, waited in _droughts(record, "checkpoint", (*SILENCING, "full_disk", "trouble")):
        if every and waited > every + takes + CHECKPOINT_GRACE_S:
            yield f"no checkpoint for {waited:.0f} s of computing {record.when(step['t'])}"
            return


def a_finished_job_is_on_disk(record):
    for finished in record.events("finished"):
        if not record.events("checkpoint", step=finished["step"], before=finished["t"] + SLACK_S):
            yield f"the job finished {record.when(finished['t'])} with no checkpoint of its end"
