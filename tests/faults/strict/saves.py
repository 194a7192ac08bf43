"""What was reported as saved is kept, and saves and checkpoints go on."""

from math import inf, nextafter

from .record import ENDS, SLACK

_SYNC_S = 5  # For the disk to make an event durable that a client can already read.


def save_only_in_memory(r, saved_by, written_by):
    """The last `saved` event, unless a checkpoint has come as far or the job has given it up."""
    save = r.last("saved", before=saved_by)
    if not save or any(
        e["step"] >= save["step"] for e in r.events("checkpoint", before=written_by)
    ):
        return None
    restores = r.events("rollback", "started", after=save["t"], before=written_by)
    return None if any(event["step"] < save["step"] for event in restores) else save


def _must_be_shown_from(r, save):
    """A save is shown only once its event is durable. This is the first sign of that, or its limit.

    The history is written one batch at a time, so an event that was drafted after this one had been
    read is such a sign. So is an answer of the coordinator's that shows the save.
    """
    seen = {entry["index"]: entry["t"] for entry in reversed(r.of["event"])}
    read = seen.get(r.history.index(save), save["t"])
    later = (seen.get(i, event["t"]) for i, event in enumerate(r.history) if event["t"] > read)
    shown = [
        poll["t"]
        for poll in r.polls("layout") + r.polls("status")
        if poll["t"] > save["t"] and poll["answer"]["saved_step"] >= save["step"]
        if not poll["answer"].get("note")
    ]
    return min(read + _SYNC_S, next(later, inf), *shown)


def _save_that_stands(r, poll):
    """To stop calling it saved does not take the event back."""
    step, t = poll["answer"]["saved_step"], poll["t"]
    save = r.last("saved", step=step, before=t) or save_only_in_memory(r, poll["began"], t)
    if save and not step and poll["began"] <= _must_be_shown_from(r, save):
        return save_only_in_memory(r, nextafter(save["t"], 0), t)
    return save


def save_has_two_holders(r):
    told = set()
    for poll in r.polls("layout"):
        holders, t = poll["answer"]["holders"] or [[]], poll["t"]
        save = any(len(set(names)) < 2 for names in holders) and _save_that_stands(r, poll)
        if save and (step := save["step"]) not in told:
            since = {"after": save["t"], "before": t + SLACK}
            if not r.events("lost", "set_aside", "rollback", *ENDS, **since):
                told.add(step)
                yield "B2", f"step {step} counts as saved, with a tile on one node, {r.at(t)}"


def checkpoint_is_kept(r):
    written = set()
    for event in r.history:
        t = event["t"]
        if event["event"] == "checkpoint":
            written.add(event["step"])
        elif event["event"] in ("rollback", "started"):
            # One that the test itself destroyed is not the job's to keep.
            damage = [e for e in r.of["fault"] if e["what"] == "damage_checkpoint" and e["t"] < t]
            on_disk = max(set(sorted(written)[-2:]) - {e["step"] for e in damage}, default=0)
            # One loss is made good from memory, though the disk be a little further on.
            leeway = _steps_in(r, 180 + SLACK) if event.get("source") == "memory" else 0
            if event["step"] + leeway < on_disk:
                yield "B4", f"{_went(event)}, though checkpoint {on_disk} was reported, {r.at(t)}"


def _steps_in(r, seconds):
    times = [event["t"] for event in r.history if event["event"] == "step"]
    gaps = sorted(later - earlier for earlier, later in zip(times, times[1:]))
    return seconds / max(gaps[len(gaps) // 2], 1e-6) if gaps else inf


def save_is_kept(r):
    save, hit, stopped = None, set(), False
    for event in r.history:
        kind, t = event["event"], event["t"]
        if kind == "saved":
            save, hit = event, set()
        elif kind in ("lost", "set_aside"):
            hit.add(event["node"])
        elif kind in ENDS:
            stopped = True
        elif kind in ("rollback", "started"):
            from_memory = event.get("source") == "memory"
            if save and event["step"] < save["step"]:
                hosts = _hosts_that_failed(r, hit, save["t"], t)
                if from_memory or len(hosts) < 2:
                    kept = f"step {save['step']} was saved and only {sorted(hosts)} failed"
                    text = f"{kept}, but {_went(event)} {r.at(t, save['t'])}"
                    yield "B16" if stopped else "B3", text
            save, stopped = save if from_memory else None, False


def saves_and_checkpoints_go_on(r):
    every = float(r.options.get("--checkpoint-every", 600))
    limits = [("D13", "saved", 180)] * (r.options.get("--save-every") != "0")
    limits += [("D14", "checkpoint", every + 120)] * (every > 0)
    for promise, kind, limit in limits:
        since, until = _longest_without(r, kind)
        if until - since > limit + SLACK:
            yield promise, f"no `{kind}` for {until - since:.0f} s {r.at(until, since)}"


def _went(event):
    return f"the job went on from {event.get('source')} {event['step']}"


def _hosts_that_failed(r, hit, saved, t):
    """Only nodes that a fault was dealt to are losses. The job may not make up its own."""

    def had_left(node, after):
        return r.events("lost", "released", node=node, after=after, before=saved)

    dead = {
        life.node
        for life in r.lives
        if life.code
        and life.ended <= t
        and not had_left(life.node, life.began)
        and r.events("joined", node=life.node, after=life.began, before=life.ended + SLACK)
    }
    for fault in (f for f in r.faults(-inf, t) if f.what == "corrupt_spill"):
        dead |= {node for node in fault.nodes if not had_left(node, fault.began)}
    dealt = {node for fault in r.faults(-inf, t + SLACK) for node in fault.nodes}
    cut = any(f.what == "partition" or "poison" in f.what for f in r.faults(saved, t))
    return {r.hosts.get(node, node) for node in hit | dead if cut or node in dealt}


def _longest_without(r, kind):
    """The longest span in which the job stepped, and there was no such event."""
    fresh = (kind, "started", *ENDS, *["rollback"] * (kind == "saved"))
    since, longest = None, (0, 0)
    for event in r.history:
        if event["event"] in fresh:
            since = None
        elif event["event"] == "step":
            if since is None or (kind == "saved" and event["nodes"] < 2):
                since = event["t"]
            longest = max(longest, (since, event["t"]), key=lambda span: span[1] - span[0])
    return longest


RULES = (save_has_two_holders, checkpoint_is_kept, save_is_kept, saves_and_checkpoints_go_on)
