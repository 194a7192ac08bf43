"""Recoveries that fetch the save from leavers, regrowth, and last copies on nodes in trouble."""

import os
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

import h5py
from rig import oracles
from rig.programs import BIN, ENDLESS, PROGRAMS, ROOT, Program, Reef

from .long_jobs import SKEWED_KESTREL
from .scene import Scene, WholeMarsh

MAX_NODES = 32


def _hash(snapshot):
    with h5py.File(snapshot) as file:
        return oracles.fingerprint({name: file[name][...] for name in file if name != "per_tile"})


@dataclass(frozen=True)
class Counted(Program):
    """It counts iterations, of at least so many supersteps on average."""

    supersteps: int = 1
    has_plain_twin: bool = False
    last: list = field(default_factory=list)

    def command(self, steps=ENDLESS, pace=0):
        name, *args = self.line.format(steps=steps // self.supersteps + 4).split()
        os.environ["PYTHONPATH"] = str(BIN.parent / "python")
        head = [sys.executable, ROOT / name] if name.endswith(".py") else [BIN / name]
        self.last[:] = map(str, [*head, *args])
        return [*self.last]

    def reference(self, steps, exported=()):
        with tempfile.TemporaryDirectory() as snapshots:
            env = os.environ | {"BELLOWS_SNAPSHOTS": snapshots}
            *output, last = subprocess.check_output(self.last, env=env, text=True).splitlines()
            taken = {str(int(p.stem)): _hash(p) for p in Path(snapshots).glob("[0-9]*.h5")}
        if self.has_plain_twin:
            output = subprocess.check_output([*self.last, "plain"], text=True).splitlines()
        return {"digest": last.split()[-1], "output": output, "fields": {}, "snapshots": taken}


def _any_kind(draw):
    swarm = f"swarm {draw.randrange(10**6)} {{steps}}"
    kinds = {
        "kestrel": SKEWED_KESTREL,
        "reef": Reef.of(95),
        "marsh": WholeMarsh.of(30, snapshot_every=100, thin=3),
        "rtm": PROGRAMS["rtm"],
        "pic": Counted("pic 256 150000 {steps} 0.99", supersteps=2),
        "swarm": Counted(swarm, supersteps=4, has_plain_twin=True),
        "multigrid": Counted("multigrid --class S --cycles {steps}", supersteps=8),
        "python": Counted("examples/heat.py 600 {steps}"),
        "tour": Counted("tests/programs/tour.py {steps}", supersteps=3),
    }
    return kinds[os.environ.get("KIND") or draw.choice([*kinds])]


class AnyKind(Scene):
    links = (8, 16)
    paces = (1,)
    failure_timeout = 6
    program = staticmethod(_any_kind)

    def start(self, nodes, *options):
        os.environ["BELLOWS_MAX_NODES"] = str(MAX_NODES)  # The reference needs the same tiling.
        saves = self._draw.choice([[], ["--save-every", 10], ["--save-every", 40]])
        self._job.start(nodes, "--max-nodes", MAX_NODES, *saves, *options, prepare=self._furnish)

    def rest_on(self, nodes):
        job = self._job
        self.join()
        job.grant(max(0, nodes - len(self._staying(job.alive()))), prepare=self._furnish)
        job.settle(resume=lambda: job.grant(nodes, prepare=self._furnish))
        self.comes_next("saved", 8)

    def counting(self, kind):
        seen = len(self._client.events(kind))
        return lambda: self._client.events(kind)[seen:]


class Fetches(AnyKind):
    """A node dies in a deep reclaim with little notice left. Another fault meets the fetch."""

    def play(self):
        # A third of the usual notice is kept in hand, so one of 40 s leaves no time for a drain.
        self.notice = self.by_seed(None, None, 15)
        self.start(9, *["--release-within", self.notice] * bool(self.notice))
        for _ in range(3):
            self.rest_on(9)
            self._trial()
        self.end()

    def _trial(self):
        job, draw, names = self._job, self._draw, self.members()
        staying = draw.choice([3, 4, 4])
        survivors, leavers = names[:staying], names[staying:]
        holders = job.layout()["holders"]
        self._asked_back.update(leavers)
        job.release(leavers, "--within", self.notice or draw.choice([20, 40]))
        time.sleep(draw.choice([0, 0, 0.3, 1, 3]))
        loss, rollback = self.counting("lost"), self.counting("rollback")
        first = draw.choice([survivors[0], leavers[0], job.coordinator()])
        if first in job.alive():
            self._faults.kill(first)
        when = draw.choice(["never", "before", "during", "during", "during", "after", "released"])
        how = draw.choice(["kill"] * 4 + ["pause", "cut", "crawl", "restart"])
        cue = {"during": loss, "after": rollback, "released": self.counting("released")}
        self._comes_soon(cue.get(when, lambda: True), 30)
        time.sleep(draw.uniform(0.2, 1.5) * (when == "during"))
        coordinator = self._client.events("coordinator")[-1]["node"]
        among = [n for n in draw.choice([survivors, leavers, [coordinator]]) if n in job.alive()]
        # One that shared no tile with the first, if there is one: the save must then outlive both.
        among.sort(key=lambda name: any({*pair} <= {first, name} for pair in holders))
        job.notes.add("note", first=first, second=among[:1], when=when, how=how, leavers=leavers)
        if among and when != "never":
            deal = {"kill": self._kill, "pause": self._pause, "cut": self._partition}
            (deal | {"crawl": self._crawl, "restart": self._restart})[how](among[:1])
        self.expect(lambda: self.have_exited(leavers), "the leavers to exit", 150)


class TightFetches(Fetches):
    """The same, on nodes with little memory."""

    def _furnish(self, name):
        self._job.nodes[name].options += ("--memory", self.by_seed("6M", "9M", "13M", "18M"))


class Regrows(AnyKind):
    """Three nodes become sixteen in dribs, perhaps amid a fault. Then they go, or it suspends."""

    def play(self):
        job, draw = self._job, self._draw
        self.start(3)
        for is_calm in draw.sample([True, False], 2):
            self.rest_on(3)
            rollbacks, upset_at = self.counting("rollback"), draw.randrange(2, 7)
            for drib in range(7):
                job.grant(draw.randint(1, 3))
                time.sleep(draw.uniform(0.1, 0.9))
                if drib == upset_at and not is_calm:
                    self.upset()
            self.rest_on(3)
            self.require("B9", not (is_calm and rollbacks()), "dribs cost no rollback")
            self.reclaim(leavers := self.members()[3:])
            self.expect(lambda: self.have_exited(leavers), "the leavers to exit", 150)
            if is_calm:
                job.suspend()
        self.end()


class LastCopies(AnyKind):
    """One holder of a tile is sick, silent or leaving, and the other dies."""

    links = (30, 100)

    @staticmethod
    def program(draw):
        return Scene.program(draw)

    def play(self):
        job, draw, faults = self._job, self._draw, self._faults
        self.start(6)
        troubles = ["hung_kernels", "stale_mount", "hung_mount", "failing_writes"]
        for trouble in draw.sample([*troubles, "pause", "partition", "partition"], 4):
            self.rest_on(6)
            last, other = draw.sample(draw.choice(job.layout()["holders"]), 2)
            leaves, gap = draw.random() < 0.4, draw.choice([0, 0, 2, 6.2])
            job.notes.add("note", trouble=trouble, last=last, other=other, leaves=leaves, gap=gap)
            rollbacks = self.counting("rollback")
            if leaves:
                self.reclaim([last])
            if trouble in troubles:
                heal = faults.sicken(last, trouble).heal
            else:
                heal = faults.pause(last) if trouble == "pause" else faults.partition([last])
            time.sleep(gap)
            faults.kill(other)
            time.sleep(draw.uniform(8, 25))
            heal()
            self.steps_on()
            for back in rollbacks():
                saved = [e["step"] for e in self._client.events("saved") if e["t"] < back["t"]][-1]
                self.require("B16", back["step"] >= saved, f"save {saved}, {trouble}, then {back}")
        self.end()


class Sleepers(Scene):
    """A job that is paced by sleeps grows from 28 nodes to 112. One dies as 80 are asked back."""

    links = (20,)
    paces = (100,)
    failure_timeout = 20
    can_sicken = False
    needs_the_machine = True

    @staticmethod
    def program(draw):
        return Program("kestrel --grid 128,128,128 --noise 7 --steps {steps}", tile="16,16,16")

    def play(self):
        job = self._job
        job.start(28, "--save-every", 4)
        for _ in range(12):
            job.grant(7)
        job.settle()
        self._faults.kill(job.coordinator())
        self.steps_on()
        job.settle()
        names = self.members()
        self._asked_back.update(names[32:])
        job.release(names[32:], "--within", 40)
        time.sleep(2)
        self._faults.kill(names[0])
        self.expect(lambda: self.have_exited(names[32:]), "the leavers to exit", 150)
        self.end()


SCENES = (Fetches, TightFetches, Regrows, LastCopies, Sleepers)
