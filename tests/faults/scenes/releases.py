"""Releases that are hard to make in time."""

import time

from rig.programs import Reef

from .scene import Scene


class Deadlines(Scene):
    """Short deadlines on links that cannot always meet them, amid ordinary faults."""

    links = (10, 30, 100)

    def _job_options(self):
        return [*super()._job_options(), "--release-within", self._draw.choice([3, 10, 30, 120])]

    def _reclaim(self, names, by_signal):
        draw = self._scheduler_draw
        if (by_signal and draw.random() < 0.5) or not names:
            return super()._reclaim(names, True)
        self._asked_back.update(names)
        words = ["--names", ",".join(names), "--json", "--within", draw.choice([1, 2, 5, 10, 20])]
        self._later(self._client.command, "release", *words, *["--wait"] * (draw.random() < 0.3))


class Stuck(Scene):
    """Nodes are asked back while something that stands in the way lasts for over 120 s."""

    def play(self):
        job = self._job
        how = self.by_seed("ledger", "hang", "cut_off", "slow_suspend", "full_suspend", "crawl")
        job.start(5, *self._job_options())
        self._client.wait("checkpoint")
        names = job.alive() if "suspend" in how else job.followers()[:2]
        heal = self._obstruct(how, names)
        time.sleep(8 if how == "hang" else 0.5)
        self._reclaim(names, True)
        self._comes_soon(lambda: self.have_exited(names), 135)
        heal()
        time.sleep(8)
        self.end()

    def _obstruct(self, how, names):
        faults, soon = self._faults, self._client.events("step")[-1]["step"] + 400
        return {
            "ledger": faults.kill_ledger,
            "hang": lambda: faults.trouble("poison_hang", soon).heal,
            "cut_off": lambda: faults.partition(names, from_core=True),
            "slow_suspend": lambda: faults.trouble("slow_store", 3e3).heal,
            "full_suspend": faults.keep_disk_full,
            "crawl": lambda: faults.crawl(names[0], 0.02),
        }[how]()


class LongSteps(Scene):
    """Supersteps take 10 to 25 s, and four nodes of six are asked back. Saves may be off."""

    paces = (60, 100, 144)

    @staticmethod
    def program(draw):
        return Reef.of(63)

    def play(self):
        job, draw = self._job, self._draw
        job.create(6, *self.by_seed([], ["--save-every", 0], ["--save-every", 1]))
        job.grant(6)
        job.steps(2)
        time.sleep(draw.uniform(0, 20))
        names = self._victims()[:4]
        self.reclaim(names)
        self._comes_soon(lambda: self.have_exited(names), 135)
        job.grant(4)
        self.steps_on()
        job.finish()


class NoLedger(Scene):
    """The ledger is away for over 120 s, and nodes that have both copies of a tile must go."""

    def play(self):
        job, draw = self._job, self._draw
        options = self.by_seed([], ["--save-every", 2], ["--save-every", 0])
        job.create(5, *options, "--checkpoint-every", draw.choice([0, 5]))
        job.grant(5)
        job.steps(50)
        names = draw.choice(job.layout()["holders"] or [None]) or self._victims()[:2]
        heal = draw.choice([self._faults.kill_ledger, self._faults.pause_ledger])()
        time.sleep(draw.choice([0, 2]))
        self._reclaim(names, True)
        self._comes_soon(lambda: self.have_exited(names), 135)
        heal()
        time.sleep(8)
        self.end()


class Walled(Scene):
    """Newcomers can call out but cannot be called, while the job drains or recovers."""

    def play(self):
        job, draw, heals = self._job, self._draw, []
        job.start(5, *self._job_options())
        self._client.wait("checkpoint")
        names = self._victims()
        job.grant(draw.choice([1, 3]), prepare=lambda n: heals.append(self._faults.wall_in(n)))
        time.sleep(draw.choice([0.3, 3, 10]))
        how = self.by_seed("drain", "loss", "two losses")
        if how == "drain":
            self.reclaim(names[:2])
            self._comes_soon(lambda: self.have_exited(names[:2]), 135)
        else:
            self._faults.kill(*names[: 1 if how == "loss" else 2])
            time.sleep(2)
        self.steps_on(60)
        for heal in heals:
            heal()
        self.end()


class Tight(Scene):
    """Nodes have little memory, so copies spill, and a loss or a reclaim may leave no room."""

    def _furnish(self, name):
        memory = self._scheduler_draw.choice(["2M", "3M", "4M"])
        self._job.nodes[name].options += ("--memory", memory)

    def _kinds(self):
        return super()._kinds() + [self._kill_two, self._leave_two]

    def _leave_two(self, names):
        self._reclaim(self._staying(names)[2:], True)
        return True


class Churn(Scene):
    """Four minutes of grants and reclaims with no gap, on slow links. Then one node dies."""

    links = (8, 20)

    @staticmethod
    def program(draw):
        return Reef.of(95)

    def play(self):
        job, draw = self._job, self._draw
        job.start(6, "--checkpoint-every", 30, *self.by_seed([], ["--save-every", 4]))
        until, gap = time.time() + 240, draw.choice([0.5, 2, 4])
        while time.time() < until:
            names = self.members()
            if len(job.alive()) < 14 and len(names) < 8:
                job.grant(1)
            if len(names) > 4:
                self._reclaim(names[:1], True)
            time.sleep(draw.uniform(0.5, 1.5) * gap)
        owners = job.layout()["owners"]
        self._kill([name for name in self._victims() if name in owners])
        self.end()


class Calm(Scene):
    """No faults: deep shrinks and doublings on slow links, some with short deadlines."""

    links = (4, 16, 50)

    @staticmethod
    def program(draw):
        return Reef.of(draw.choice([95, 127]))

    def play(self):
        job, draw = self._job, self._draw
        job.start(4)
        for _ in range(2):
            job.grant(draw.choice([2, 6]))
            job.settle()
            job.steps(8)
            leavers = self._victims()[draw.choice([2, 3]) :]
            job.release(leavers, "--within", draw.choice([5, 15, 120]))
            job.settle()
            job.steps(8)
        job.finish()


SCENES = (Deadlines, Stuck, LongSteps, NoLedger, Walled, Tight, Churn, Calm)
