"""A kill for each role in each phase.

A phase is a function that waits for its moment, has the victim killed, and says whether the record
puts the kill inside the phase. A busy machine can make a shot miss. The job is then brought back to
its size for another, and is judged on the misses too.
"""

import threading
import time
from collections import Counter

import pytest

NODES = 5
MBIT = 10
SHOTS = 6


class Shot:
    """A grow or a shrink that has been asked for, and the node that is to die in it."""

    def __init__(self, job, role):
        self.job, self.client, self.role = job, job.client, role
        self.layout, self.coordinator = job.layout(), job.coordinator()
        self.asked = time.time()
        others = [name for name in job.alive() if name != self.coordinator]
        self.grows = role in ("owner", "newcomer")
        if self.grows:
            self.movers = job.grant(1)
        else:
            self.movers = others[-1:]
            job.release(self.movers)
        self.stayers = [name for name in others if name not in self.movers]
        self.victim = self._choose()
        self.begin = self.client.wait_until(self._own_resize, "the resize to begin", every=0.005)

    def _own_resize(self):
        change = 1 if self.grows else -1
        begun = self.client.events("resize_begin", self.asked)
        return next((event for event in begun if event["to"] - event["from"] == change), None)

    def _choose(self):
        if self.role in ("newcomer", "leaver"):
            return self.movers[0]
        if self.role == "coordinator":
            return self.coordinator
        if self.role == "keeper":
            tiles = zip(self.layout["owners"], self.layout["holders"])
            held = Counter(name for owner, names in tiles if owner in self.movers for name in names)
            return max(self.stayers, key=held.__getitem__)
        # To keep the load even, the fullest node must give tiles and the emptiest must take some.
        choose = max if self.role == "owner" else min
        return choose(self.stayers, key=self.layout["owners"].count)

    def reach(self, phase):
        """Whether `status` showed the resize in the phase before it was over."""

        def shown():
            resizes = self.client.poll("status")["resizes"]
            mine = [r for r in resizes if r["id"] == self.begin["resize"] and r["phase"] == phase]
            return mine or self.outcome()

        return isinstance(self.client.wait_until(shown, phase, every=0.01), list)

    def outcome(self):
        events = self.client.events
        ends = [
            events(end, resize=self.begin["resize"]) for end in ("resize_commit", "resize_abort")
        ]
        return next((event for end in ends for event in end), None)

    def fire(self):
        self.fired = self.job.faults.kill(self.victim)

    def happened(self, kind, after, **fields):
        """The events between a time and the kill. Waits for the history to get past the kill."""
        self.client.wait("step", self.fired)
        return [e for e in self.client.events(kind, after, **fields) if e["t"] < self.fired]

    def before_commit(self):
        return not self.happened("resize_commit", self.asked, resize=self.begin["resize"])

    def role_held(self):
        """Whether the resize or the drain that gives the victim its role was still open."""
        if self.grows:
            return self.before_commit()
        return not self.happened("released", self.asked, node=self.movers[0])


def seeding(shot):
    # The links are capped and the state is dense, so the seeds cannot cross faster than this.
    wire_s = shot.begin["bytes"] * 8 / (MBIT * 1e6)
    shown = shot.reach("seeding")
    time.sleep(max(0, shot.begin["t"] + wire_s / 2 - time.time()))
    shot.fire()
    return shown and shot.fired < shot.begin["t"] + wire_s and shot.before_commit()


def following(shot):
    shown = shot.reach("following")
    shot.fire()
    return shown and shot.before_commit()


def committed(shot):
    commit = shot.client.wait_until(shot.outcome, "the commit", every=0.002)
    shot.fire()
    return commit["event"] == "resize_commit" and not shot.happened("step", commit["t"])


def draining(shot):
    commit = shot.client.wait_until(shot.outcome, "the commit")
    shot.client.wait("step", commit["t"])
    shot.fire()
    return commit["event"] == "resize_commit" and shot.role_held()


def saving(shot):
    def second_copies_cross():
        saved = shot.client.events("saved")[-1]
        steps = shot.client.events("step", max(saved["t"], shot.begin["t"]))[1:]
        return any(step["save_bytes"] for step in steps) and saved

    saved = shot.client.wait_until(second_copies_cross, "a save to be under way", every=0.005)
    shot.fire()
    return not shot.happened("saved", saved["t"]) and shot.role_held()


def checkpointing(shot):
    def folders():
        return set(shot.job.path.glob("checkpoints/*"))

    old = folders()
    request = threading.Thread(target=shot.client.command, args=["checkpoint"])
    request.start()
    new = shot.client.wait_until(lambda: folders() - old, "a checkpoint to begin", every=0.0005)
    shot.fire()
    unfinished = not any((folder / "manifest").exists() for folder in new)
    request.join()
    return unfinished and shot.role_held()


def recovering(shot):
    # A recovery takes milliseconds, unless it has to wait for a node.
    first, brake = [name for name in shot.stayers if name != shot.victim][:2]
    release_brake = shot.job.faults.pause(brake)
    crashed = shot.job.faults.kill(first)
    shot.client.wait_status(lambda status: status["state"] == "recovering", "a recovery")
    shot.fire()
    release_brake()
    return not shot.happened("rollback", crashed)


# Each phase has the superstep, in node-seconds, and the options that make it last.
PHASES = {
    seeding: (2, ()),
    following: (5, ()),
    committed: (5, ()),
    draining: (1, ()),
    saving: (1, ("--save-every", 1)),
    checkpointing: (1, ("--save-every", 1000)),
    recovering: (2, ("--checkpoint-every", 2)),
}
# A newcomer is the future owner in a grow, and an heir is one in a shrink.
ROLES = ("owner", "newcomer", "heir", "keeper", "leaver", "coordinator")
AIMS = [
    pytest.param(phase, role, id=f"{phase.__name__}-{role}")
    for phase in PHASES
    for role in ROLES
    if phase is not draining or role not in ("owner", "newcomer")
]


@pytest.mark.parametrize("phase, role", AIMS)
def test_kill(new_job, phase, role):
    pace, options = PHASES[phase]
    job = new_job(mbit=MBIT, pace=pace).start(NODES, *options)
    for _ in range(SHOTS):
        shot = Shot(job, role)
        landed = phase(shot)
        job.settle()
        if landed:
            break
        job.grant(NODES - len(job.alive()))
        job.settle()
    assert landed, f"none of {SHOTS} kills landed in the phase"

    rollbacks = job.client.events("rollback", shot.asked)
    if role == "newcomer" and phase not in (committed, recovering):
        assert not rollbacks
    elif role not in ("newcomer", "leaver"):
        assert rollbacks
    if not shot.grows and role != "leaver":
        assert job.client.events("released", node=shot.movers[0])
