"""The job ends, and all that it gives out is exact."""

from .record import SLACK


def job_does_not_fail(r):
    for failed in r.events("failed"):
        t = failed["t"]
        asked = any(command["began"] <= t + SLACK for command in r.commands("cancel"))
        if not asked and not any("poison" in fault.what for fault in r.faults(t, t)):
            yield "B14", f"the job failed {r.at(t)}: {failed['why']}"


def result_is_exact(r):
    said = []
    for event in r.history:
        if event["event"] == "output":
            said.append(event)
        elif event["event"] == "amended":
            said = [line for line in said if line["step"] <= event["step"]]
    digest = (r.last("finished") or {}).get("digest")
    for reference in r.of["reference"]:
        if not digest or reference["digest"] not in (None, digest):
            yield "B1", f"the digest is {digest}, and the reference's {reference['digest']}"
        if [line["text"] for line in said] != reference["output"]:
            due = len(reference["output"])
            yield "B1", f"the {len(said)} lines of output are not the reference's {due}"


def exports_are_exact(r):
    for reference in r.of["reference"]:
        for export in r.of["export"]:
            step = export["step"]
            if step and export["fields"] != reference["fields"].get(str(step)):
                yield "D3", f"the export of step {step} differs {r.at(export['t'])}"


def snapshots_are_exact(r):
    for reference in r.of["reference"]:
        for found in (entry["fields"] for entry in r.of["snapshots"]):
            for step, cells in reference.get("snapshots", {}).items():
                if step in found and found[step] != cells:
                    yield "D4", f"snapshot {step} differs"
                elif step not in found and not r.events("snapshot_lost", step=int(step)):
                    yield "D4", f"snapshot {step} is missing, and nothing says so"
    for lost in r.events("snapshot_lost"):
        yield "B16", f"snapshot {lost['step']} was given up {r.at(lost['t'])}: {lost['why']}"


def end_is_on_disk(r):
    for finished in r.events("finished"):
        if not r.events("checkpoint", step=finished["step"], before=finished["t"] + SLACK):
            yield "D18", f"finished {r.at(finished['t'])} with no checkpoint of its end"


RULES = (job_does_not_fail, result_is_exact, exports_are_exact, snapshots_are_exact, end_is_on_disk)
