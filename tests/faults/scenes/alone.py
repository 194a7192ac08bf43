"""One thing at a time, in a job that is otherwise calm, so that it can be timed or told apart."""

import time

from rig.programs import PROGRAMS, Program, Reef
from rig.sick import POISONS, see_the_job_stop

from .scene import ANY_NUMBER, Scene


class Lone(Scene):
    """Each kind of fault comes once and alone, and is held to what is promised of it."""

    paces = (0.2,)

    @staticmethod
    def program(draw):
        return Reef.of(63)

    def play(self):
        job = self._job
        job.start(5, *self._job_options())
        trials = [self._crash, self._silence] * 2
        trials += [self._outage, self._crawler, self._struck_newcomer, self._poison_tile]
        for trial in self._draw.sample(trials, len(trials)):
            self.top_up(5)
            job.settle()
            self.comes_next("saved", 10)
            trial(self._draw.choice([job.coordinator(), *job.followers()[:1]]))
        self.end()

    def _crash(self, name):
        self._time_recovery(name, lambda: self._faults.kill(name), 0)

    def _silence(self, name):
        ways = [lambda: self._faults.pause(name), lambda: self._faults.partition([name])]
        heal = self._time_recovery(name, self._draw.choice(ways), self.failure_timeout)
        now = time.time()
        heal()
        is_back = self._comes_soon(lambda: self._client.events("joined", now, node=name), 60)
        self.require("D34", is_back, f"{name} rejoins")

    def _time_recovery(self, name, inflict, timeout):
        limit, began = timeout + (6 if name == self._job.coordinator() else 3), time.time()
        heal = inflict()
        rollback = self._client.wait("rollback", began)
        took = self._client.wait("step", rollback["t"])["t"] - began
        self.require("D32", took <= limit, f"{took:.1f} s of {limit} s to step without {name}")
        return heal

    def _outage(self, _):
        client = self._client
        heal = self._draw.choice([self._faults.kill_ledger, self._faults.pause_ledger])()
        time.sleep(1)
        began = time.time()
        self._job.grant(1)
        time.sleep(3 * self.failure_timeout)
        goes_on = self.comes_next("step", 5) and self.comes_next("saved", 5)
        decided = [e for kind in ("joined", "resize_commit") for e in client.events(kind, began)]
        self.require("D35", goes_on and not decided, f"saves and no decisions: {decided}")
        heal()

    def _crawler(self, name):
        heal, began = self._faults.crawl(name, self._draw.choice([0.05, 0.3])), time.time()

        def is_up_to_speed():
            return len(self._client.events("step", max(began + 2, time.time() - 4))) >= 20

        self.require("D37", self._comes_soon(is_up_to_speed, 90), f"the job leaves {name} behind")
        heal()

    def _struck_newcomer(self, _):
        client, heals, began = self._client, [], time.time()

        def slow_down(name):  # So that the first cannot have been put to work yet.
            if not heals:
                heals.append(self._faults.crawl(name, 0.1))

        def works(status):
            return any(node["name"] == other and node["tiles"] for node in status["nodes"])

        struck, other = self._job.grant(2, prepare=slow_down)
        time.sleep(self._draw.uniform(0.3, 2))
        how = self._draw.choice(["dies", "hangs", "crawls"])
        if how == "dies":
            self._faults.kill(struck)
        elif how == "hangs":
            heals.append(self._faults.pause(struck))
        client.wait_status(works, "the other newcomer to work")
        self.require("D27", not client.events("rollback", began), f"{struck} {how}: no rollback")
        for heal in heals:
            heal()

    def _poison_tile(self, _):
        job, client, ailment = self._job, self._client, self._draw.choice(POISONS)
        client.failures_expected = ANY_NUMBER
        began, step = time.time(), client.events("step")[-1]["step"] + 100
        poison = self._faults.trouble(ailment, step)
        stopped = see_the_job_stop(job, ailment, began)
        poison.heal()
        if ailment != "poison_hang":
            why = client.events("failed", began)[0]["why"]
            is_named = all(word in why for word in ("phase", "tile", f"superstep {step}"))
            self.require("D42", is_named and len(client.events("lost", began)) <= 2, why)
        job.grant(5)
        job.resumed_from(stopped)


class Estimates(Scene):
    """No faults: releases that take some tens of seconds are held to their estimates."""

    links = (16, 40)
    paces = (1, 4)
    can_sicken = False

    @staticmethod
    def program(draw):
        return Program(f"kestrel --state-mib {draw.choice([24, 48])} --noise 7 --steps {{steps}}")

    def play(self):
        job, client = self._job, self._client
        job.start(6)
        for _ in range(2):
            job.settle()
            self.comes_next("saved", 60)
            names, began = self._victims()[: self._draw.randint(1, 2)], time.time()
            estimate = job.release(names)["estimate_s"]
            took = max(client.wait("released", node=name)["t"] for name in names) - began
            is_good = abs(estimate - took) <= took / 4
            self.require("D30", is_good, f"{estimate:.1f} s estimated, and {took:.1f} s taken")
        job.finish()


class Moves(Scene):
    """JOB is moved to another path whenever it has been suspended or killed."""

    links = (None,)
    can_sicken = False

    @staticmethod
    def program(draw):
        return draw.choice([Scene.program(draw), PROGRAMS["gauntlet"]])

    def play(self):
        job, draw = self._job, self._draw
        job.start(3, *self._job_options())
        for count in range(4):
            time.sleep(draw.uniform(0, 6))
            job.suspend() if draw.random() < 0.5 else self._faults.kill(*job.alive())
            restart = self._faults.kill_ledger()
            job.move(job.folder / f"moved job {count}")
            restart()
            job.grant(draw.randint(2, 4))
            self.require("D55", self.comes_next("step", 60), "a job that was moved goes on")
            self.require("D55", not self._client.events("copied"), "it is not taken for a copy")
        self.end()


SCENES = (Lone, Estimates, Moves)
