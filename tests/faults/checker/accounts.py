"""What the job says of its members, its copies and its commands must add up."""

import json

from .record import ENDINGS, SLACK_S

_STABLE_FIELDS = {
    "step": "step layout nodes",
    "saved": "step",
    "checkpoint": "step",
    "joined": "node",
    "release_requested": "node",
    "released": "node",
    "lost": "node",
    "resize_begin": "resize from to bytes",
    "resize_commit": "resize layout step",
    "resize_abort": "resize why",
    "rollback": "step source layout",
    "finished": "step digest",
}


def events_have_their_fields(record):
    for event in record.history:
        if missing := set(_STABLE_FIELDS.get(event["event"], "").split()) - event.keys():
            yield f"{event['event']} {record.when(event['t'])} lacks {sorted(missing)}"


def only_members_leave(record):
    """Each `joined` is followed by one `released` or `lost` at most, and only then by another."""
    members = set()
    for event in record.history:
        kind, node = event["event"], event.get("node")
        if kind in ("joined", "released", "lost"):
            if (kind == "joined") == (node in members):
                yield f"{node} {kind} out of turn {record.when(event['t'])}"
            members = members | {node} if kind == "joined" else members - {node}


def only_finished_supersteps_are_saved(record):
    """A save is of a superstep that has ended since the last rollback, and saves never go back."""
    done = saved = 0
    for event in record.history:
        if event["event"] in ("rollback", "started"):
            done = saved = event["step"]
        elif event["event"] == "step":
            done = event["step"]
        elif event["event"] == "saved":
            if not saved <= event["step"] <= done:
                yield f"save {event['step']} {record.when(event['t'])}, at {done}, after {saved}"
            saved = event["step"]


def holders_are_members(record):
    """A node that has been released or lost is never counted as holding a copy."""
    for poll in record.answers("layout"):
        if record.events(*ENDINGS, before=poll["t"] + SLACK_S):
            continue
        for node in {name for names in poll["answer"]["holders"] for name in names}:
            last = record.last("joined", "released", "lost", node=node, before=poll["began"])
            back = record.events(
                "joined", node=node, after=poll["began"], before=poll["t"] + SLACK_S
            )
            if last and last["event"] != "joined" and not back:
                yield f"{node} was {last['event']}, but holds a copy {record.when(poll['t'])}"


def a_missing_copy_is_admitted(record):
    """While `layout` shows a tile of the save on fewer than two hosts, `status` says `exposed`."""

    def shows_a_gap(poll):
        holders = poll["answer"]["holders"]
        # Where all nodes share a host, as those of `bellows run` do, two of them must do.
        places = record.hosts_of if len(record.hosts_of(poll["answer"]["owners"])) > 1 else set
        return holders and any(len(places(names)) < 2 for names in holders)

    layouts = record.answers("layout")
    for before, after in zip(layouts, layouts[1:]):
        if before["answer"] != after["answer"] or not shows_a_gap(before):
            continue
        for poll in record.answers("status"):
            status = poll["answer"]
            if before["t"] < poll["began"] and poll["t"] < after["began"] and not status["note"]:
                if status["saved_step"] and status["state"] == "running" and not status["exposed"]:
                    yield f"a copy is missing {record.when(poll['t'])}, but the job is not exposed"


def release_names_what_was_asked(record):
    """It gives the nodes that were named, or as many as were asked for."""
    for command in record.commands("release"):
        if not command["out"]:
            continue
        names, args = json.loads(command["out"].splitlines()[0])["names"], command["args"]
        if "--any" in args:
            right = len(set(names)) == int(args[args.index("--any") + 1])
        else:
            right = set(names) == set(args[args.index("--names") + 1].split(","))
        if not right:
            yield f"release {' '.join(args)} gave {names} {record.when(command['t'])}"


def _may_give_up(record, t):
    """After three failure timeouts and 15 s without a coordinator, or 5 s without a ledger too."""
    alone = record.is_ledger_away(t - SLACK_S, t)
    since = t - (5 if alone else 3 * record.failure_timeout + 15) + SLACK_S
    polls = [poll for poll in record.answers("status") if since < poll["t"] and poll["began"] < t]
    polls = [poll for poll in polls if since < poll["began"] < t - SLACK_S] or polls
    return bool(polls) and all(poll["answer"]["note"] for poll in polls)


def waiting_fails_only_for_a_loss(record):
    """A granted `release --wait` fails only if a leaver is lost, or the job fails or is mute."""
    for command in record.commands("release"):
        if "--wait" not in command["args"] or not command["out"] or command["code"] == 0:
            continue
        span = {"after": command["began"] - SLACK_S, "before": command["t"] + SLACK_S}
        names = json.loads(command["out"].splitlines()[0])["names"]
        lost = {event["node"] for event in record.events("lost", **span)}
        if lost.intersection(names) or record.events("failed", **span):
            continue
        if not _may_give_up(record, command["t"]):
            yield f"release --wait failed {record.when(command['t'])}: {command['err'].strip()}"


def damage_that_is_met_is_named(record):
    """A job that passes over a damaged checkpoint names a damaged file of it, with its folder."""
    damaged = {}
    for damage in record.faults("damage_checkpoint"):
        file = "/".join(damage.details["file"].split("/")[-2:])
        damaged.setdefault(file.split("/")[0], (damage, []))[1].append(file)
    for first, files in damaged.values():
        step = first.details["step"]
        for event in record.events("rollback", "started", after=first.began):
            t = event["t"]
            if event["source"] == "memory" or event["step"] >= step:
                continue
            warnings = record.events("warning", after=first.began, before=t + SLACK_S)
            if not any(file in warning["why"] for warning in warnings for file in files):
                yield f"checkpoint {step} was passed over {record.when(t)} with no word of {files}"
            break


def report_always_works(record):
    for command in record.commands("report"):
        if command["code"] != 0:
            yield f"report failed {record.when(command['t'])}: {command['err'].strip()}"
