"""Sicknesses that last or come together, and a store that fails everyone for a long time."""

import time

from .scene import ANY_NUMBER, MOUNT_AND_MEMORY, SICKNESSES, Scene


class TwoSick(Scene):
    """Two or three nodes fall sick at once, and stay so until they exit."""

    faults = 3

    def _kinds(self):
        return [self._several]

    def _several(self, names):
        draw = self._draw
        names = self._staying(names)[: draw.choice([2, 2, 3])]
        self._spared.update(names)
        dealt = {name: self._faults.sicken(name, *draw.choice(SICKNESSES)) for name in names}
        if draw.random() < 0.4:
            self.after(draw.uniform(0, 10), self.upset)
        self._comes_soon(lambda: all(sickness.has_landed() for sickness in dealt.values()), 12)
        for name in (name for name in names if not dealt[name].has_landed()):
            dealt.pop(name).heal()
        self.expect(lambda: self.have_exited(dealt), f"sick {sorted(dealt)} to exit", 135)
        for sickness in dealt.values():
            sickness.heal()
        self._spared.difference_update(names)
        return True


class SickJoin(Scene):
    """Nodes fall sick before or as they join, and half are then asked back."""

    def play(self):
        job, draw = self._job, self._draw
        job.start(4, *self._job_options())
        dealt = {}
        for _ in range(8):
            (name,) = job.grant(1)
            time.sleep(draw.choice([0, draw.uniform(0, 0.1), draw.uniform(0, 0.4)]))
            dealt[name] = self._faults.sicken(name, *draw.choice(MOUNT_AND_MEMORY))
            if draw.random() < 0.5:
                self._asked_back.add(name)
                self.after(draw.uniform(0.5, 4), job.sigterm, name)
            time.sleep(draw.uniform(0, 3))
        self.join()
        self._comes_soon(lambda: self.have_exited(dealt), 128)
        for sickness in dealt.values():
            sickness.heal()
        self.end()


class Incurable(Scene):
    """A node, often the coordinator, stays sick while the job is suspended, loses or releases."""

    def play(self):
        job, draw = self._job, self._draw
        self._client.failures_expected = ANY_NUMBER
        job.start(draw.choice([2, 3, 5]), *self._job_options())
        time.sleep(draw.uniform(1, 4))
        name = draw.choice([job.coordinator(), self._victims()[0]])
        others = [other for other in self._victims() if other != name]
        sickness = self._faults.sicken(name, *draw.choice(SICKNESSES[:8]))
        time.sleep(draw.choice([0, 0.3, 3]))
        how = self.by_seed("suspend", "kill", "release", "release all")
        if how == "suspend":
            self._client.command("suspend")
        elif how == "kill":
            self._kill(others)
        else:
            self.reclaim(others[:1] if how == "release" else others)
        time.sleep(draw.choice([0, 20]))
        job.grant(2)
        self._comes_soon(lambda: self.have_exited([name]), 135)
        sickness.heal()
        self.end()


class Store(Scene):
    """The store is slow, full, stale or hung for all, while nodes come, go and die."""

    def play(self):
        job, draw = self._job, self._draw
        how = self.by_seed("slow_store", "full", "stale_mount", "hung_mount", "failing_writes")
        job.start(6, *self._job_options())
        self._client.wait("checkpoint")
        setting = draw.choice([5e3, 2e4]) if how == "slow_store" else 1
        heal = (
            self._faults.cut_quota() if how == "full" else self._faults.trouble(how, setting).heal
        )
        until = time.time() + draw.choice([40, 140])
        self._reclaim(self._victims()[:2], draw.random() < 0.7)
        while time.time() < until:
            time.sleep(draw.uniform(3, 12))
            names = self._staying(self._victims())
            if len(names) < 5:
                job.grant(draw.randint(1, 2))
            elif draw.random() < 0.5:
                self.reclaim(names[:1])
            else:
                self._kill(names)
        heal()
        time.sleep(5)
        self.end()


class FullDisk(Scene):
    """The disk stays full for minutes. The job meets its end, a suspend or a shrink, and a loss."""

    def play(self):
        job, draw = self._job, self._draw
        self._client.failures_expected = ANY_NUMBER
        how = self.by_seed("end", "suspend", "shrink")
        length = {"steps": draw.randint(700, 900)} if how == "end" else {}
        job.start(draw.choice([3, 5]), *self._job_options(), **length)
        heal = self._faults.cut_quota()
        time.sleep(draw.uniform(0, 5))
        if how == "suspend":
            self._later(self._client.command, "suspend")
        elif how == "shrink":
            self.reclaim(self._victims()[draw.choice([1, 2]) :])
        time.sleep(draw.uniform(15, 40))
        self.upset()
        job.grant(draw.choice([0, 2]))
        time.sleep(draw.choice([30, 115]))
        heal()
        self.join()
        time.sleep(8)
        if how != "end":
            return self.end()
        if not self._client.events("finished"):
            self.top_up(3)
        job.await_the_end()


SCENES = (TwoSick, SickJoin, Incurable, Store, FullDisk)
