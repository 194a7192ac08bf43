"""A storm at a worse site: with racks, late and lost packets, wrong clocks and bad disks."""

import contextlib
import json
import random

from .faults import flip_a_bit, truncate
from .storm import Storm

RACKS = ("east", "middle", "west")
DELAY_S, LOSS = 0.004, 0.005
MOST_SKEW_S = 3600


class RoughStorm(Storm):
    """Its clients also use `release --any`, `--wait`, `export` and `report`."""

    def __init__(self, job, seed):
        super().__init__(job, seed)
        self._machine_draw = random.Random(f"machines {seed}")
        job.network.spoil(DELAY_S, LOSS)

    def _furnish(self, name):
        node, draw = self._job.nodes[name], self._machine_draw
        node.rack = draw.choice(RACKS)
        node.skew_s = draw.randint(-MOST_SKEW_S, MOST_SKEW_S)
        if draw.random() < 0.3:
            node.options += ("--preemptible",)
        if draw.random() < 0.5:
            node.options += ("--memory", self._job.program.tight_memory)

    def _ask_for_output(self):
        job, command = self._job, self._job.client.command
        report = job.folder / "report.html"
        tasks = [(command, "checkpoint"), (command, "report", report), (job.export,)]
        self._later(*self._scheduler_draw.choice(tasks))

    def _reclaim(self, names, by_signal):
        choice = self._scheduler_draw.random()
        if by_signal or not names or choice < 0.3:
            super()._reclaim(names, by_signal)
        elif choice < 0.7:
            self._asked_back.update(names)
            words = ["--names", ",".join(names), "--wait", "--json"]
            self._later(self._job.client.command, "release", *words)
        else:
            self._reclaim_any(len(names))

    def _reclaim_any(self, count):
        """Nobody is restarted until it is known who leaves."""
        with self._choosing:
            done = self._job.client.command("release", "--any", count, "--json")
            self._asked_back.update(json.loads(done["out"])["names"] if done["out"] else ())

    def _kinds(self):
        return super()._kinds() + [self._kill_rack, self._damage_checkpoint, self._corrupt_spill]

    def _kill_rack(self, names):
        nodes = self._job.nodes
        return self._faults.kill(*(n for n in names if nodes[n].rack == nodes[names[0]].rack))

    def _damage_checkpoint(self, _):
        """Not while a recovery may be reading it, or the record could not say which came first."""
        pattern = self._draw.choice(["part-*", "manifest"])
        spoil = self._draw.choice([flip_a_bit, truncate])
        if self._busy:
            return False
        self._job.steps(2)
        for newest in self._job.client.events("checkpoint")[-1:]:
            with contextlib.suppress(FileNotFoundError, IndexError):
                (self._job.path / "start-again").touch()  # Its other one may be damaged already.
                return self._faults.damage_checkpoint(newest["step"], pattern, spoil)
        return False

    def _corrupt_spill(self, names):
        spilling = [name for name in names if self._faults.spilled(name)]
        return bool(spilling) and self._faults.corrupt_spill(spilling[0])
