"""A warning tells of something that did happen."""

import re
from math import inf

from .record import SLACK

# Words of a warning, and the faults of which one must have been dealt before it.
_CAUSES = {
    "No space left": "full_disk|full_scratch",
    "Stale file handle": "stale_mount",
    "does not read back": "flipped|failing_reads|mount",
    "shared disk has not answered": "hung_mount|slow_store|pause",
    "the ledger has gone back|must have been restored": "ledger_kill|kill_run",
    "answers no call": "wall|partition|bad_link|pause|crawl|kill|restart|alloc",
    "has not returned on": "hung_kernels|long_kernel|poison_hang|pause",
}


def no_gap_is_made_up(r):
    for warning in r.events("warning"):
        if gap := re.search(r"lacks `step` events from superstep (\d+) to (\d+)", warning["why"]):
            there = {event["step"] for event in r.events("step")}
            if there.issuperset(range(int(gap[1]), int(gap[2]) + 1)):
                yield "D45", f"an untrue warning {r.at(warning['t'])}: {warning['why']}"


def no_cause_is_made_up(r):
    for words, causes in _CAUSES.items():
        for warning in [e for e in r.events("warning") if re.search(words, e["why"])][:1]:
            if not any(re.search(causes, f.what) for f in r.faults(-inf, warning["t"] + SLACK)):
                yield "D45", f"an untrue warning {r.at(warning['t'])}: {warning['why']}"


RULES = (no_gap_is_made_up, no_cause_is_made_up)
