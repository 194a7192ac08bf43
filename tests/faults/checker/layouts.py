"""Resizes are all or nothing."""

from collections import Counter

from .record import ENDINGS


def layouts_are_whole(record):
    """A layout's number stands for one committed map, with one owner for every tile."""
    commits = record.events("resize_commit", "restoring", "rollback", "started")
    committed = {event["layout"] for event in commits}
    maps = {}
    for poll in record.answers("layout"):
        number, owners = poll["answer"]["layout"], poll["answer"]["owners"]
        if not owners and not record.events("started", before=poll["began"]):
            continue
        if number in maps:
            if maps[number] != owners:
                yield f"layout {number} has other owners {record.when(poll['t'])}"
            continue
        if not owners or not all(owners) or any(len(m) != len(owners) for m in maps.values()):
            yield f"layout {number} does not give every tile an owner"
        if number not in committed:
            yield f"layout {number} was shown {record.when(poll['t'])}, but never committed"
        maps[number] = owners


def layouts_never_go_back(record):
    """Nobody is shown an older layout after a newer, and no superstep runs under one."""
    polls = record.answers("layout")
    newest, ended = 0, 0
    for poll in sorted(polls, key=lambda poll: poll["began"]):
        while polls[ended]["t"] < poll["began"]:
            newest = max(newest, polls[ended]["answer"]["layout"])
            ended += 1
        if poll["answer"]["layout"] < newest:
            yield f"layout {poll['answer']['layout']} came after {newest} {record.when(poll['t'])}"
    steps = record.events("step")
    for before, after in zip(steps, steps[1:]):
        if after["layout"] < before["layout"]:
            yield f"superstep {after['step']} went back to layout {after['layout']}"


def resize_commits_or_aborts(record):
    """Every resize that begins has one outcome, and no two commits share a layout."""
    begun = Counter(event["resize"] for event in record.events("resize_begin"))
    ended = Counter(event["resize"] for event in record.events("resize_commit", "resize_abort"))
    for resize in sorted(begun | ended):
        if begun[resize] != 1 or ended[resize] > 1:
            yield f"resize {resize} began {begun[resize]} times and ended {ended[resize]} times"
    for begin in record.events("resize_begin"):
        end = record.first(*ENDINGS, "started", "rollback", after=begin["t"])
        if not ended[begin["resize"]] and end:
            yield f"resize {begin['resize']} neither committed nor aborted"
    # Resizes that are ready together are committed by one version of the record.
    commits = {(e["layout"], e.get("version", id(e))) for e in record.events("resize_commit")}
    for layout, count in Counter(layout for layout, _ in commits).items():
        if count > 1:
            yield f"layout {layout} was committed {count} times"
