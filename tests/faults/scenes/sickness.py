"""Sicknesses that last or come together, and a store that fails everyone for a long time."""

import contextlib
import time

from rig.programs import ENDLESS, Program, Reef

from .scene import ANY_NUMBER, MOUNT_AND_MEMORY, SICKNESSES, Scene


class Talker(Program):
    """`survey` takes its pace as a nap in each of its eight tiles."""

    def command(self, steps=ENDLESS, pace=0):
        return [*super().command(steps), "--nap", str(int(pace * 1e6 / 8))]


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
            self._faults.keep_disk_full()
            if how == "full"
            else self._faults.trouble(how, setting).heal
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
        heal = self._faults.keep_disk_full()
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


class Crashes(Scene):
    """Nodes crash or run out of memory, two at once or one after another, in a job of any size."""

    def play(self):
        job, draw = self._job, self._draw
        self._client.failures_expected = ANY_NUMBER
        job.start(draw.choice([3, 4, 6]), *self._job_options())
        for _ in range(self.by_seed(2, 5)):
            names = self.members()[: self.by_seed(2, 1)]
            ailments = [("crashing_kernels", 1), ("failing_allocations", 4096)]
            dealt = [self._faults.sicken(name, *draw.choice(ailments)) for name in names]
            self._comes_soon(lambda: self.have_exited(names), 40)
            self.top_up(draw.choice([3, 5]))
            if not self.comes_next("step", 30):  # The job may have failed, and taken all along.
                self.top_up(3)
                self.steps_on()
            for sickness in dealt:
                sickness.heal()
            time.sleep(draw.uniform(0, 4))
        self.end()


class Scribe(Scene):
    """The coordinator can never write again, and the job must end, suspend or checkpoint."""

    def play(self):
        job, draw = self._job, self._draw
        how = self.by_seed("end", "suspend", "checkpoint", "others leave")
        length = {"steps": draw.randint(700, 900)} if how == "end" else {}
        job.start(draw.choice([2, 3, 5]), *self._job_options(), **length)
        name, others = job.coordinator(), job.followers()
        if how == "end":
            self._client.wait("step", step=length["steps"] - draw.choice([5, 100]))
        ailment = draw.choice(["failing_writes", "stale_mount", "hung_mount"])
        sickness = self._faults.sicken(name, ailment)
        if how == "end":
            self.expect(lambda: self._client.events("finished"), "the job to finish", 135)
        elif how == "others leave":
            self.reclaim(others)
            time.sleep(draw.choice([0, 5]))
            job.grant(2)
        else:
            done = self._client.command(how)
            self.require("D41", done["code"] == 0, f"{how} beside one sick node: {done['err']}")
        self._comes_soon(lambda: self.have_exited([name]), 135)
        sickness.heal()
        job.await_the_end() if how == "end" else self.end()


class Wrong(Scene):
    """A node computes wrongly from some time before a suspension, its release or the end."""

    @staticmethod
    def program(draw):
        return Reef.of(63)

    paces = (0, 0.3, 3)

    def play(self):
        job, client, draw = self._job, self._client, self._draw
        client.failures_expected = ANY_NUMBER
        job.start(draw.choice([2, 3, 5]), *self._job_options())
        name = self._victims()[0]
        sickness = self._faults.sicken(name, "odd_kernels")
        self._comes_soon(sickness.has_landed)
        time.sleep(draw.choice([0, 0.2, 2]))
        self._meanwhile(name)
        how = self.by_seed("suspend", "release", "short deadline", "all leave")
        if how == "suspend":
            client.command("suspend")
        elif how == "all leave":
            self._reclaim(job.alive(), True)
        else:
            within = 120 if how == "release" else draw.choice([2, 5, 10])
            client.command("release", "--names", name, "--json", "--within", within)
        self._comes_soon(lambda: self.have_exited([name]), 135)
        sickness.heal()
        # To stop in doubt is no wrong answer. Such a job is not resumed without its user.
        time.sleep(3)
        if not any("in doubt" in failed["why"] for failed in client.events("failed")):
            self.end()

    def _meanwhile(self, name):
        """Here nothing else happens."""


class Wronger(Wrong):
    """The same, while other nodes die or come, or the wrong one is paused or cut off."""

    def _meanwhile(self, name):
        others = [other for other in self._victims() if other != name]
        tasks = [
            lambda: self._kill(others),
            lambda: self._pause(others),
            lambda: self._job.grant(2),
        ]
        tasks += [lambda: self._pause([name]), lambda: self._partition([name])]
        tasks += [lambda: self._upset_ledger(None), lambda: self._reclaim(others[:1], True)]
        for task in self._draw.sample(tasks, 2):
            # The job may have stopped in doubt, and taken its nodes and its ledger along.
            with contextlib.suppress(IndexError, ProcessLookupError):
                task()
            time.sleep(self._draw.choice([0, 0.3, 5]))


class Chatty(Scene):
    """A program prints megabytes while the disk is full for four minutes. Then one node dies."""

    @staticmethod
    def program(draw):
        return Talker("survey --size 12 --receivers --steps {steps}", tile="6,3")

    paces = (1.2,)

    def play(self):
        job, draw = self._job, self._draw
        job.start(4, *self._job_options())
        heal = self._faults.keep_disk_full()
        time.sleep(self.by_seed(230, 70))
        self.by_seed(self._kill, lambda names: self._reclaim(names[:1], True))(self._victims())
        time.sleep(draw.choice([5, 20]))
        heal()
        self.end()


SCENES = (TwoSick, SickJoin, Incurable, Store, FullDisk, Crashes, Scribe, Wrong, Wronger, Chatty)
