"""Faults that meet `suspend`, `amend`, `cancel` and the last superstep."""

import re
import time
from functools import partial

from .scene import ANY_NUMBER, Scene, Worse


class Stops(Scene):
    """suspend, checkpoint, export, release and amend race with faults, and so does the resume."""

    cycles = 7

    def play(self):
        self._job.start(5, *self._job_options())
        self._client.failures_expected = ANY_NUMBER
        for cycle in range(1, self.cycles + 1):
            time.sleep(self._draw.uniform(0, 2))
            self._stop(cycle)
            self._resume_amid_faults()
        self.end()

    def _stop(self, cycle):
        job, client, draw = self._job, self._client, self._draw
        for _ in range(draw.randint(1, 2)):
            self.after(draw.choice([draw.uniform(0, 1), draw.uniform(0.98, 1.15)]), self.upset)
        tasks = [job.export, partial(client.command, "checkpoint"), partial(job.grant, 2)]
        for task in draw.sample([*tasks, lambda: self.reclaim(self._victims()[:2])], 2):
            self.after(draw.uniform(0.5, 1.05), task)
        time.sleep(1)
        done = client.command("suspend")
        if done["code"] == 0 and draw.random() < 0.5:
            self.amend(cycle)
        self.join()

        def is_over_or_resumed():
            return not job.alive() or client.events("step", done["t"])

        if done["code"] == 0:
            self.expect(is_over_or_resumed, "the nodes of a suspended job to exit", 75)

    def _resume_amid_faults(self):
        self.top_up(self._draw.choice([1, 2, 4, 6]))
        if self._draw.random() < 0.6:
            time.sleep(self._draw.uniform(0, 0.8))
            self.upset()
            self.join()
        self.top_up(4)
        if not self.steps_on(45):
            self.top_up(5)
            self.steps_on(45)


class SickStops(Worse, Stops):
    """The same, with sicknesses, a full disk and the death of everything."""


class Relapse(Scene):
    """A node is lost while a job is suspended for the second time, and comes back afterwards."""

    def play(self):
        job, client, draw = self._job, self._client, self._draw
        job.start(3, *self._job_options())
        job.suspend()
        for _ in range(4):
            job.grant(draw.choice([3, 4]))
            job.settle()
            name = self._victims()[0]
            ways = [partial(self._faults.partition, [name]), partial(self._faults.refuse, [name])]
            heal = draw.choice([*ways, partial(self._faults.pause, name)])()
            time.sleep(draw.choice([0, 0.5, 3.5]))
            done = client.command("suspend")
            time.sleep(draw.choice([0, 2, 10]))
            heal()
            self.require("D50", done["code"] == 0, f"suspend beside one loss: {done['err']}")
            if not self.expect(lambda: not job.alive(), "the nodes of a suspended job to exit", 75):
                break
        self.end()


class Amends(Stops):
    """amend races with nodes that start, sleep or still run, with the ledger, and with itself."""

    cycles = 5

    def _stop(self, cycle):
        job, draw = self._job, self._draw
        how = draw.choice(["suspend", "suspend", "sleeper", "kill", "running"])
        job.notes.add("note", how=how)
        if how == "sleeper":
            self._pause(self._victims())
        if how == "kill":
            self._faults.kill(*job.alive())
        elif how != "running":
            self._client.command("suspend")
        tasks = [partial(job.grant, 1), partial(self.amend, 100 + cycle), job.export]
        tasks += [partial(self._upset_ledger, None)]
        tasks += [partial(self._for_a_while, ["disk"], self._faults.keep_disk_full)]
        for task in draw.sample(tasks, 2):
            self.after(draw.uniform(0, 0.4), task)
        time.sleep(0.2)
        self.amend(cycle)
        self.join()
        time.sleep(2)


class Ending(Scene):
    """The job races its last superstep and its last checkpoint against faults and reclaims."""

    def play(self):
        job, draw = self._job, self._draw
        last, self._client.failures_expected = draw.randint(400, 900), ANY_NUMBER
        job.start(draw.choice([2, 3, 5]), *self._job_options(), steps=last)
        if draw.random() < 0.5:
            self.after(15, self._faults.trouble("slow_store", draw.choice([4e5, 2e6])).heal)
        for _ in range(4):
            self._await_step(last - draw.choice([0, 0, 1, 3, 30, 100]))
            if self._is_finished():
                break
            self._strike_thrice()
            time.sleep(1)
            if not self._is_finished():
                self.top_up(3)
        for _ in range(3):
            if not self._comes_soon(self._is_finished, 20):
                self.top_up(3)
        self.join()
        job.await_the_end()

    def _is_finished(self):
        return self._client.events("finished")

    def _await_step(self, aim):
        began = time.time()

        def is_there():
            return any(event["step"] >= aim for event in self._client.events("step", began)[-1:])

        self._comes_soon(lambda: self._is_finished() or is_there(), 40)

    def _strike_thrice(self):
        job, draw = self._job, self._draw
        tasks = [self.upset] * 3 + [job.export, partial(job.grant, 1)]
        tasks += [partial(self._client.command, verb) for verb in ("suspend", "checkpoint")]
        tasks += [lambda: self._reclaim(self._victims()[: draw.randint(1, 5)], True)]
        for task in draw.sample(tasks, 3):
            self.after(draw.choice([0, 0, draw.uniform(0, 0.5)]), task)
        self.join()


class SickEnding(Worse, Ending):
    """The same, with sicknesses, a full disk and the death of everything."""


class Cancel(Scene):
    """cancel races with faults, with a suspend, and with nodes that start."""

    def play(self):
        job, client, draw = self._job, self._client, self._draw
        client.failures_expected = ANY_NUMBER
        job.start(draw.choice([2, 5]), *self._job_options())
        tasks = [self.upset] * 3 + [job.export, partial(job.grant, 2)]
        tasks += [lambda: self.pause_all(self._victims()), partial(client.command, "suspend")]
        for task in draw.sample(tasks, 3):
            self.after(draw.choice([draw.uniform(0, 1), draw.uniform(0.98, 1.05)]), task)
        time.sleep(1)
        done = client.command("cancel")
        self.join()
        if done["code"] != 0:
            done = client.command("cancel")
        if self.expect(lambda: done["code"] == 0, "cancel to succeed", 0):
            job.grant(2)
            self.expect(lambda: not job.alive(), "the nodes of a cancelled job to exit", 75)
            self.expect(lambda: not job.ledgers["first"].running, "its ledger to exit", 30)
            self.expect(lambda: client.poll("status")["state"] == "failed", "status to say so", 5)


class Headless(Scene):
    """The ledger is away, the coordinator is paused or dead, and a user gives a command."""

    links = (None,)

    def play(self):
        job, draw, faults = self._job, self._draw, self._faults
        job.start(5, "--save-every", 2, "--checkpoint-every", 0)
        job.checkpoint()
        time.sleep(3)
        coordinator = job.coordinator()
        verb = self.by_seed("amend", "run", "suspend", "export", "checkpoint")
        heals = [draw.choice([faults.kill_ledger] * 2 + [faults.pause_ledger] * (verb != "run"))()]
        if draw.random() < 0.5:
            heals.append(faults.pause(coordinator))
        else:
            faults.kill(coordinator)
        time.sleep(draw.choice([0, 2, 12]))
        if verb == "run":
            heals = heals[1:] if self._run_takes_over() else heals
        elif verb == "export":
            job.export()
        elif verb == "amend":
            self.require("D6", self.amend(1)["code"] == 1, "amend is refused while nodes live")
        else:
            self._client.command(verb)
        for heal in heals:
            heal()
        time.sleep(8)
        self.top_up(3)
        self.steps_on(60)
        job.finish()

    def _run_takes_over(self):
        """It must refuse a job whose nodes live, or else serve its ledger."""
        job = self._job
        job.run(2)
        if self._comes_soon(lambda: not job.runner.running, 30):
            code, words = job.runner.code, job.runner.last_words()
            is_refusal = code == 1 and re.search("still (running|alive)", words)
            self.require("D53", is_refusal, f"run on a live job exited with {code}: {words}")
            job.runner = None
            return False
        self.steps_on(30)
        return True


SCENES = (Stops, SickStops, Relapse, Amends, Ending, SickEnding, Cancel, Headless)
