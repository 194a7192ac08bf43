"""Losses of many nodes at once, and nodes that only seem to be lost."""

import time
from functools import partial

from rig.programs import PROGRAMS

from .ledgers import data_of, replace
from .scene import Scene


class Refusals(Scene):
    """Firewalls refuse the connections of living nodes, amid ordinary faults."""

    def _kinds(self):
        return [self.refuse] * 5 + [self._refuse_half, self._kill, self._pause, self._upset_ledger]

    def _refuse_half(self, names):
        half = names[: len(names) // 2]
        return self._for_a_while(["network", *half], lambda: self._faults.refuse(half))


class Firewall(Scene):
    """One node of two to five, often the coordinator, is refused for over two minutes."""

    def play(self):
        job, draw = self._job, self._draw
        job.start(draw.choice([2, 3, 5]), "--save-every", 2, "--checkpoint-every", 0)
        time.sleep(3)
        name = draw.choice([job.coordinator(), self._victims()[0]])
        heal = self._faults.refuse(
            [name], **self.by_seed({}, {"inward": False}, {"outward": False})
        )
        time.sleep(10)
        if draw.random() < 0.5:
            job.grant(1)
        if draw.random() < 0.5:
            self.reclaim(self._victims()[:1])
        time.sleep(125)
        heal()
        self.end()


class Masses(Scene):
    """Most or all nodes are paused, cut apart, restarted or asked back at once."""

    def _kinds(self):
        many = [self._freeze, self._shatter, self._restart_many, self._ask_all]
        return many + [self._restart_leaver, self._flap, self._kill]

    def _freeze(self, names):
        return self.pause_all(names[self._draw.choice([0, 0, 1, 2]) :])

    def _shatter(self, names):
        half = names[: len(names) // 2 + self._draw.choice([0, 1])]
        how = self._draw.choice([{}, {"from_core": True}, {"mute": False}, {"deaf": False}])
        return self._for_a_while(["network", *half], lambda: self._faults.partition(half, **how))

    def _restart_many(self, names):
        for name in self._staying(names)[: self._draw.choice([2, 4, 9])]:
            self._restart([name])
            time.sleep(self._draw.choice([0, 0, 0.3, 1.5]))
        return True

    def _ask_all(self, _):
        with self._scheduling:
            self.reclaim(self._staying(self._job.alive())[self._draw.choice([0, 1]) :])
            time.sleep(self._draw.uniform(0, 0.5))
            self.upset()
            time.sleep(self._draw.uniform(0, 3))
        return True

    def _restart_leaver(self, names):
        self._job.wipes_released = False
        self._reclaim(names[:1], False)
        time.sleep(self._draw.uniform(0, 0.3))
        self._faults.restart(names[0], keep_scratch=True)
        self.after(8, self._asked_back.discard, names[0])
        return True

    def _flap(self, names):
        """Pauses of about the failure timeout, with hardly a moment between them."""
        self._busy.add(names[0])
        for _ in range(3):
            heal = self._faults.pause(names[0])
            time.sleep(self._job.failure_timeout * self._draw.uniform(0.8, 1.2))
            heal()
            time.sleep(self._draw.uniform(0, 0.2))
        self._busy.discard(names[0])
        return True


class Hosts(Scene):
    """Several nodes share each host. Whole hosts die, freeze, are cut off and are asked back."""

    def _furnish(self, name):
        self._job.nodes[name].host = f"host{self._scheduler_draw.randint(1, self.by_seed(2, 3, 4))}"

    def _kinds(self):
        return [self._strike_host] * 3 + [self._kill, self._kill_when_saved, self._pause]

    def _strike_host(self, names):
        nodes = self._job.nodes
        names = [name for name in names if nodes[name].host == nodes[names[0]].host]
        how = self._draw.choice(["kill", "kill", "pause", "cut", "ask"])
        self.comes_next("saved", self._draw.choice([0, 10]))
        if how == "kill":
            return self._faults.kill(*names)
        if how == "pause":
            return self.pause_all(names)
        if how == "cut":
            return self._for_a_while(["network", *names], lambda: self._faults.partition(names))
        self._reclaim(names, True)
        return True


class Zombie(Scene):
    """The coordinator and others sleep through a whole change of the job's nodes or its ledger."""

    def play(self):
        job, draw = self._job, self._draw
        job.start(5, "--save-every", 2, "--checkpoint-every", draw.choice([0.3, 2]))
        for _ in range(3):
            self.top_up(5)
            self.steps_on()
            time.sleep(draw.uniform(1, 3))
            sleepers = {job.coordinator(), *self._victims()[: draw.choice([0, 1, 3])]}
            self._perhaps_begin_a_resize()
            self._busy.update(sleepers)
            wakes = [self._faults.pause(name) for name in sleepers]
            self._change(draw.choice(["suspend", "replace", "replace and wipe", "wipe"]))
            time.sleep(draw.uniform(0, 4))
            for wake in wakes:
                wake()
            self._busy.clear()
            if draw.random() < 0.4:
                self._faults.kill(*(set(job.alive()) - sleepers))
            time.sleep(5)
        self.top_up(5)
        self.end()

    def _perhaps_begin_a_resize(self):
        choice = self._draw.random()
        if choice < 0.25:
            self._reclaim(self._draw.sample(self._job.alive(), 1), True)
        elif choice < 0.5:
            self._job.grant(1)
        time.sleep(self._draw.uniform(0, 0.4))

    def _change(self, how):
        job = self._job
        job.notes.add("note", how=how)
        if "replace" in how:
            self._faults.kill(*self._victims())
        if "wipe" in how:
            restart = self._faults.kill_ledger()
            replace(data_of(job), None)
            restart()
        job.grant(self._draw.choice([3, 5, 5]))
        if self.steps_on(60) and how == "suspend":
            self._client.command("suspend")
            job.grant(self._draw.choice([0, 3]))


class Hidden(Scene):
    """Both holders of a tile are paused or cut off, while nodes or the ledger go and come."""

    def play(self):
        job, draw = self._job, self._draw
        job.start(draw.choice([4, 5, 7]), *self._job_options())
        for seconds in (draw.uniform(3, 8), draw.choice([5, 15, 40, 135])):
            self.top_up(5)
            job.settle(resume=lambda: job.grant(6))
            self.comes_next("saved", 20)
            hidden = {*draw.choice(job.layout()["holders"]), *self._victims()[: draw.randint(0, 1)]}
            self._busy.update(hidden)
            heals = self._hide(sorted(hidden), seconds)
            for task in draw.sample(self._meanwhile(sorted(hidden)), 2):
                self.after(draw.uniform(0, min(seconds, 8)), task)
            time.sleep(seconds)
            for heal in heals:
                heal()
            self._busy.difference_update(hidden)
            self.join()
            time.sleep(draw.uniform(0, 5))
        self.end()

    def _hide(self, names, seconds):
        pause = ["pause"] * (seconds < 100)  # A leaver that sleeps through its deadline cannot go.
        how = self._draw.choice([*pause, "refuse", {}, {"from_core": True}, {"mute": False}])
        if how == "pause":
            return [self._faults.pause(name) for name in names]
        if how == "refuse":
            return [self._faults.refuse(names)]
        return [self._faults.partition(names, **how)]

    def _meanwhile(self, hidden):
        others = self._victims()
        tasks = [partial(self._reclaim, names, True) for names in (hidden, hidden[:1], others[:1])]
        tasks += [partial(self._faults.kill, *names[:1]) for names in (hidden, others)]
        tasks += [partial(self._upset_ledger, None), partial(self._job.grant, 2)]
        return tasks + [partial(self._client.command, "checkpoint"), *[lambda: None] * 2]


class Options(Scene):
    """Ordinary faults, under job and node options that no campaign sets."""

    @staticmethod
    def program(draw):
        return draw.choice([Scene.program(draw), PROGRAMS["gauntlet"], PROGRAMS["orchard"]])

    def _job_options(self):
        draw = self._draw
        options = [("--save-every", draw.choice([1, 3, 500]))]
        options += [("--checkpoint-every", draw.choice([0.2, 1]))]
        options += [("--stall-budget", 0.1), ("--max-waves", 1)]
        options += [("--no-encryption",), ("--saves-within-rack",), ("--no-balancing",)]
        return [word for option in options if draw.random() < 0.5 for word in option]

    def _furnish(self, name):
        draw, node = self._scheduler_draw, self._job.nodes[name]
        node.threads, node.rack = draw.choice([1, 2, 4]), draw.choice(["east", "west"])
        node.options += ("--preemptible",) * (draw.random() < 0.3)
        node.options += ("--lanes", draw.choice([1, 3]))


SCENES = (Refusals, Firewall, Masses, Hosts, Zombie, Hidden, Options)
