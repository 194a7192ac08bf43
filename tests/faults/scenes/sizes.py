"""Jobs of very few nodes, of very many, and of large ones."""

import os
import time

from rig.programs import Reef

from .scene import ANY_NUMBER, Scene, Worse


class Small(Scene):
    """Jobs of one to three nodes, in which no side has a majority."""

    cycles = 14

    def play(self):
        draw = self._draw
        self._job.start(2, *self._job_options())
        for _ in range(self.cycles):
            self.top_up(draw.choice([2, 2, 3]))
            time.sleep(draw.choice([0, 0.2, 1, 3]))
            if draw.random() < 0.35:
                self.reclaim(self._staying(self._victims())[: draw.randint(1, 2)])
                time.sleep(draw.uniform(0, 0.3))
            self.upset()
            if draw.random() < 0.6:
                self._see_it_recover()
        self.end()

    def _see_it_recover(self):
        self.join()
        self.top_up(1)
        if not self.comes_next("step", 20):
            self.top_up(2)
            self.steps_on()


class SickSmall(Worse, Small):
    """The same, with sicknesses, a full disk and the death of everything."""

    cycles = 8

    def play(self):
        self._client.failures_expected = ANY_NUMBER
        super().play()


class Many(Scene):
    """Some thirty nodes, so that the tree has inner nodes, which come and go in batches."""

    faults = 14
    fewest_nodes, most_nodes = 20, 34

    def _grant_or_reclaim(self):
        self._job.grant(20 * (len(self._job.nodes) == 6))
        super()._grant_or_reclaim()

    def _reclaim(self, names, by_signal):
        more = self.members()[: self._scheduler_draw.choice([0, 3, 10])]
        super()._reclaim(list({*names, *more}), by_signal)


class Hundred(Scene):
    """A job grows from 56 nodes to 112, suffers faults and gives back 40."""

    failure_timeout = 10
    needs_the_machine = True

    @staticmethod
    def program(draw):
        return Reef.of(191, tile="48,16,16")

    def play(self):
        job = self._job
        job.start(56, "--save-every", 4, "--checkpoint-every", 30)
        job.grant(56)
        job.settle()
        faults = [self._kill_when_saved, self._kill_two, self._pause, self._partition, self.refuse]
        faults += [self._upset_ledger, lambda _: self._faults.kill(job.coordinator())]
        for fault in self._draw.sample(faults, len(faults)):
            fault(self._victims())
            time.sleep(self._draw.uniform(1, 5))
            self.steps_on()
        self.join()
        self.reclaim(self.members()[:40])
        self.after(self._draw.uniform(0, 3), self.upset)
        self._later(job.export)
        self.end()


class Heavy(Scene):
    """A large grid that keeps every core busy, doubling and shrinking deeply, with no faults."""

    links = (600, 2000)
    failure_timeout = 10
    can_sicken = False
    needs_the_machine = True

    @staticmethod
    def program(draw):
        return Reef.of(draw.choice([351, 451]))

    def play(self):
        job = self._job
        os.environ["BELLOWS_MAX_NODES"] = "12"  # The reference needs the same tiling.
        job.start(3, "--checkpoint-every", 0, "--max-nodes", 12)
        for _ in range(2):
            job.steps(6)
            job.grant(self._draw.choice([3, 6, 9]))
            job.settle()
            job.steps(6)
            self.reclaim(self._victims()[self._draw.choice([2, 3]) :])
            time.sleep(2)
            job.settle()
        job.finish()


SCENES = (Small, SickSmall, Many, Hundred, Heavy)
