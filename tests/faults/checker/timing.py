"""Stalls and recovery times: as figures, and as promises."""

import math
from collections import defaultdict
from statistics import median
from typing import NamedTuple

from .record import FATAL

STALL_LIMIT_S = 2
CRAWL_LIMIT_TIMEOUTS = 5
RECOVERY_LIMIT_S = {"node": 3, "coordinator": 6, "silent node": 3, "silent coordinator": 6}


class Recovery(NamedTuple):
    kind: str
    t: float
    seconds: float  # From the crash, or from the end of the failure timeout.


def resizes(record):
    """For each: its beginning, the end of the last superstep that it touches, its smaller size."""
    for begin in record.events("resize_begin"):
        end = record.first("resize_commit", "resize_abort", resize=begin["resize"])
        # One that is open when the job stops ends with it.
        end = end or record.first("started", after=begin["t"])
        after = record.events("step", after=end["t"])[:2] if end else []
        yield begin["t"], after[-1]["t"] if after else math.inf, min(begin["from"], begin["to"])


def _undisturbed_steps(record):
    """Each superstep that no fault of a working node touched, with its start."""
    steps = record.events("step")
    for before, step in zip(steps, steps[1:]):
        span = {"after": before["t"], "before": step["t"]}
        touched = [
            node
            for fault in record.faults(after=before["t"] - record.failure_timeout, before=step["t"])
            for node in fault.nodes
            if fault.what != "wipe" and not record.is_newcomer(node, step["t"])
        ]
        touched += [
            fault
            for fault in record.landed("trouble", **span)
            if fault.details["ailment"] != "slow_store"
        ]
        if not touched and not record.events("rollback", "started", **span):
            yield before["t"], step


def stalls(record):
    """(time, seconds) for each superstep of a resize, against the slower of the two sizes."""
    moves, moving, work = list(resizes(record)), [], defaultdict(list)
    for began, step in _undisturbed_steps(record):
        sizes = [size for first, last, size in moves if first < step["t"] and began < last]
        # A job may be resumed on other machines, or at another pace.
        run = len(record.events("started", before=step["t"]))
        if sizes:
            moving.append((run, step["t"], step["t"] - began, max(1, min(step["nodes"], *sizes))))
        else:
            work[run].append((step["t"] - began) * step["nodes"])
    usual = {run: median(node_seconds) for run, node_seconds in work.items()}
    return [(t, took - usual[run] / size) for run, t, took, size in moving if run in usual]


def recoveries(record):
    """How long the job stood still after each fault that came alone."""
    for fault in record.faults(*FATAL, "pause", "partition"):
        rollback = record.first("rollback", after=fault.began)
        steps = record.events("step", after=rollback["t"])[:2] if rollback else []
        if len(steps) < 2 or len(record.hosts_of(fault.nodes)) != 1:
            continue
        span = {"after": fault.began - record.failure_timeout, "before": steps[0]["t"]}
        lost = record.first("lost", node=fault.nodes[0], after=fault.began, before=rollback["t"])
        if not lost or record.is_newcomer(lost["node"], lost["t"]):
            continue
        if any(f is not fault and f.what != "wipe" for f in record.faults(**span)):
            continue
        # The first superstep is not part of the wait, but only as far as it is as long as the next.
        resumed = max(rollback["t"], 2 * steps[0]["t"] - steps[1]["t"])
        leads = record.last("coordinator", before=fault.began)["node"] in fault.nodes
        kind = "coordinator" if leads else "node"
        if fault.what in FATAL:
            yield Recovery(kind, fault.began, resumed - fault.began)
        else:
            seconds = resumed - fault.began - record.failure_timeout
            yield Recovery(f"silent {kind}", fault.began, seconds)


def resize_does_not_stall(record):
    """No superstep is more than 2 s longer because of a resize."""
    for t, seconds in stalls(record):
        if seconds > STALL_LIMIT_S:
            yield f"a stall of {seconds:.1f} s {record.when(t)}"


def recovery_is_prompt(record):
    """The job is stepping again 3 s after a crash or a failure timeout; 6 s for a coordinator."""
    for kind, t, seconds in recoveries(record):
        if seconds > RECOVERY_LIMIT_S[kind]:
            yield f"{seconds:.1f} s to recover from the loss of a {kind} {record.when(t)}"


def a_crawler_does_not_hold_the_job(record):
    """Among three nodes or more, it goes in a few failure timeouts, or a warning says why not."""
    steps = record.events("step")
    for before, step in zip(steps, steps[1:]):
        took = step["t"] - before["t"]
        if took <= CRAWL_LIMIT_TIMEOUTS * record.failure_timeout or before["nodes"] < 3:
            continue
        span = {"after": before["t"] - record.failure_timeout, "before": step["t"]}
        faults = [fault for fault in record.faults(**span) if fault.what != "wipe"]
        if [fault.what for fault in faults] != ["crawl"]:
            continue
        warnings = record.events("warning", after=faults[0].began, before=step["t"])
        if not any("but stays" in warning["why"] for warning in warnings):
            yield f"a crawling link held the job for {took:.0f} s {record.when(step['t'])}"
