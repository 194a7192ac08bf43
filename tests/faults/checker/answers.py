"""The job's result, its history, and what commands say."""

import re
from itertools import zip_longest

from .record import ENDINGS, LEDGER, SLACK_S

# An outage of the ledger that is shorter than this could fall within one slow superstep.
LONG_OUTAGE_S = 5


def result_is_exact(record):
    """The job finishes, on the digest of an undisturbed run."""
    for failed in record.events("failed"):
        if not record.poisons(after=failed["t"], before=failed["t"]):
            yield f"the job failed: {failed['why']}"
    digests = {event["digest"] for event in record.events("finished")}
    wanted = {entry["digest"] for entry in record.entries("reference")}
    # A reference with no digest must have output that sums up the result.
    if wanted == {None} and all(entry["output"] for entry in record.entries("reference")):
        wanted = set(list(digests)[:1])
    if not digests or digests != wanted:
        yield f"the job's digest is {sorted(digests)}, and the reference's {sorted(wanted)}"


def output_appears_once(record):
    """The output is that of an undisturbed run: no line twice, and none missing."""
    said, left_behind = [], []
    for event in record.history:
        if event["event"] == "output":
            said.append(event)
        elif event["event"] == "amended":  # The new program says anew what follows its checkpoint.
            left_behind.append(said)
            said = [line for line in said if line["step"] <= event["step"]]
    for reference in record.entries("reference"):
        wanted = reference["output"]
        for lines, whole in [(said, wanted), *((run, wanted[: len(run)]) for run in left_behind)]:
            pairs = zip_longest([line["text"] for line in lines], whole)
            for number, (line, right) in enumerate(pairs, 1):
                if line != right:
                    yield f"line {number} is {line!r}, and the reference's is {right!r}"
                    break


def export_is_exact(record):
    """An export holds every cell of the superstep that it names, whatever went on meanwhile."""
    for reference in record.entries("reference"):
        for export in record.entries("export"):
            if export["step"] and export["fields"] != reference["fields"].get(str(export["step"])):
                yield f"the export of superstep {export['step']} differs {record.when(export['t'])}"


def supersteps_run_in_order(record):
    """No superstep is skipped, and none is run again but after a rollback."""
    done = 0
    for event in record.history:
        if event["event"] == "step" and event["step"] != done + 1:
            yield f"superstep {event['step']} follows {done} {record.when(event['t'])}"
        if event["event"] in ("step", "rollback", "started"):
            done = event["step"]


def history_is_never_rewritten(record):
    """Whatever a follower was told stays in the history, in its place."""
    for reading in record.entries("history"):
        for entry in record.entries("event"):
            now = reading["events"][entry["index"] : entry["index"] + 1]
            if entry["t"] < reading["began"] and now != [entry["event"]]:
                yield f"event {entry['index']} was {entry['event']}, and is now {now}"
                break


def commands_tell_the_truth(record):
    """`status` always answers, a failure is one line, and a success has happened."""
    for poll in record.entries("status"):
        if poll["code"] != 0:
            yield f"status failed {record.when(poll['t'])}: {poll['err']}"
    for command in record.entries("command") + record.entries("layout"):
        code, err = command["code"], command["err"]
        if code != 0 and (code not in (1, 2) or len(err.splitlines()) != 1):
            yield f"{command['verb']} exited with {code} {record.when(command['t'])}: {err!r}"
    for command in record.commands("checkpoint"):
        span = {"after": command["began"] - SLACK_S, "before": command["t"] + SLACK_S}
        said = re.search(r"\d+", command["out"])
        if command["code"] == 0 and not record.events("checkpoint", step=int(said[0]), **span):
            yield f"the history has no new {command['out'].strip()}"
    for command in record.commands("suspend"):
        if command["code"] == 0 and not record.events(*ENDINGS, before=command["t"] + SLACK_S):
            yield f"suspend succeeded {record.when(command['t'])}, but the job went on"


def job_makes_progress(record):
    """No client waited in vain: for a recovery, for a node to be used, for anything."""
    for entry in record.entries("gave_up"):
        yield f"gave up waiting for {entry['what']} {record.when(entry['t'])}"


def job_computes_without_its_ledger(record):
    """Supersteps go on while etcd is away, unless a node needs recovering from."""
    for outage in record.faults(*LEDGER):
        if outage.ended - outage.began < LONG_OUTAGE_S:
            continue
        span = {"after": outage.began - 3 * record.failure_timeout, "before": outage.ended}
        if any(fault.nodes for fault in record.faults(**span) if fault.what != "wipe"):
            continue
        if record.events(*ENDINGS, **span) or not record.events("step", **span):
            continue
        if not record.events("step", after=outage.began + SLACK_S, before=outage.ended):
            yield f"no superstep ended in the outage that began {record.when(outage.began)}"
