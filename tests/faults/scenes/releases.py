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
            "full_suspend": faults.cut_quota,
            "crawl": lambda: faults.crawl(names[0], 0.02),
        }[how]()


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


SCENES = (Deadlines, Stuck, Tight, Churn, Calm)
