"""The files that a program asks for as it runs."""

from collections import Counter


def _found_and_wanted(record):
    for found, reference in zip(record.entries("snapshots"), record.entries("reference")):
        yield found["fields"], reference.get("snapshots", {})


def snapshots_are_exact(record):
    """A file is whole or absent, and holds the cells of an undisturbed run."""
    for found, wanted in _found_and_wanted(record):
        for step, fields in found.items():
            if not fields or fields != wanted.get(step):
                yield f"the snapshot of superstep {step} differs"


def _reports(record, kind):
    """An amended program writes anew what follows its checkpoint."""
    steps = []
    for event in record.history:
        if event["event"] == kind:
            steps.append(event["step"])
        elif event["event"] == "amended":
            steps = [step for step in steps if step <= event["step"]]
    return Counter(map(str, steps))


def each_snapshot_is_reported_once(record):
    """As written if its file is there, and otherwise as lost."""
    written, lost = _reports(record, "snapshot"), _reports(record, "snapshot_lost")
    for found, wanted in _found_and_wanted(record):
        for step in sorted({*wanted, *written, *lost}, key=int):
            if (written[step], lost[step]) != ((1, 0) if step in found else (0, 1)):
                told = f"written {written[step]} times and lost {lost[step]} times"
                yield f"snapshot {step} is {'there' if step in found else 'absent'}, but was {told}"


def a_snapshot_is_lost_only_for_cause(record):
    """Because a disk has spoilt it. A node that only misreads it has not."""
    for lost in record.events("snapshot_lost"):
        t = lost["t"]
        before = record.first("step", step=lost["step"] - 1)
        sicknesses = record.landed("sickness", after=before["t"] if before else 0, before=t)
        if not any(fault.details["ailment"] == "flipped_writes" for fault in sicknesses):
            yield f"snapshot {lost['step']} was given up {record.when(t)}: {lost.get('why')}"
