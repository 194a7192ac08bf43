"""Other programs than the usual two: drawn at random, in C and Fortran, faulty, and Kestrel."""

import math
import os
import re
import subprocess

import h5py
import numpy
from rig.programs import BIN, ENDLESS, Program

from .scene import ANY_NUMBER, Scene


class Plain(Program):
    """`medley` counts iterations, and computes its own reference on whole arrays."""

    max_nodes = 32

    def reference(self, iterations, exported=()):
        printed = subprocess.check_output([*self.command(iterations), "plain"], text=True)
        env = os.environ | {"BELLOWS_MAX_NODES": str(self.max_nodes)}
        digest = subprocess.check_output(self.command(iterations), env=env, text=True).split()[-1]
        return {"digest": digest, "output": printed.splitlines(), "fields": {}}


class Twin(Program):
    """Its reference is the same program, said in another way."""

    def reference(self, steps, exported=()):
        line = re.sub(r" --(pace \S+|skew|snapshot-every \d+)", "", self.line)
        return Program(line.replace("heat-c", "heat"), tile=self.tile).reference(steps)


class Elastic(Program):
    """It counts time steps. Each is two supersteps, and every 200th is three."""

    def reference(self, steps, exported=()):
        return super().reference(math.ceil(steps * 200 / 401))


class Varied(Scene):
    """Its nodes differ in their threads."""

    faults = 4
    can_sicken = False

    def _furnish(self, name):
        self._job.nodes[name].threads = self._scheduler_draw.randint(1, 3)


class Medleys(Varied):
    """A program with any grid, halos, edges and phases is held to plain code, amid faults."""

    faults = 2

    @staticmethod
    def program(draw):
        return Plain(f"medley {draw.randrange(10**6)} {{steps}}", can_pace=False)

    def _job_options(self):
        return [*super()._job_options(), "--max-nodes", Plain.max_nodes]

    def play(self):
        job = self._job
        self.blow(self.faults)
        job.suspend()
        # It emits at least once in 16 iterations, and each line begins with the iteration.
        done = [int(event["text"].split()[0]) for event in self._client.events("output")]
        iterations = max(done, default=0) + 20
        job.must("amend", "--", *job.program.command(iterations))
        job.run(2)
        self._client.wait("finished")
        job.wait_for_exits()
        job.notes.add("reference", **job.program.reference(iterations))


class LaterMedleys(Medleys):
    """The same, with a program that also has stored frames and coarse fields."""

    @staticmethod
    def program(draw):
        return Plain(f"medley {2 * 10**6 + draw.randrange(10**6)} {{steps}}", can_pace=False)


class Languages(Varied):
    """A program in C is held to its twin in C++, and one in Fortran to one process, amid faults."""

    @staticmethod
    def program(draw):
        in_c = Twin("heat-c 250 {steps}", can_pace=False)
        in_fortran = Elastic("elastic 40 30 24 {steps} 200", can_pace=False, tile="16,15,13")
        return draw.choice([in_c, in_fortran])


class Slips(Varied):
    """A kernel breaks a rule of the API, amid faults and resizes. The job must never finish."""

    @staticmethod
    def program(draw):
        slips = ["deep", "rare-corner", "rare-write", "rare-halo-write", "random", "rate"]
        slips += ["rare-random", "rare-noise"]
        return Program(f"slipper {draw.choice(slips)} {{steps}}", can_pace=False, tile="8,8")

    def play(self):
        job, client, draw = self._job, self._client, self._draw
        client.failures_expected = ANY_NUMBER
        job.notes.add("fault", what="poisoned_program", id="slip")
        job.create(3, *self._job_options(), steps=3000)
        job.grant(3)
        client.wait("coordinator")

        def is_over():
            return client.events("finished") or client.events("failed")

        for _ in range(4):
            if not self._comes_soon(is_over, draw.uniform(0, 0.5)):
                draw.choice([self.upset, lambda: self.reclaim(self.members()[:1])])()
                self.top_up(draw.choice([3, 4]))
        self.join()
        if ends := self.expect(is_over, "the job to stop", 150) and is_over():
            # The freeze stops the very call that sets the variable, so no result is in doubt.
            words = "has changed 'rate' after run()" if " rate " in job.program.line else "in doubt"
            self.require("D7", words in ends[0].get("why", ""), f"it stops, {words}: {ends}")
            self.expect(lambda: not job.alive(), "the nodes of a failed job to exit", 75)
        self.require("D40", not client.events("sick"), "no node is blamed for the program")


class Kestrels(Varied):
    """Kestrel is given spoilt models, and then runs amid faults with its options for testing."""

    @staticmethod
    def program(draw):
        options = [" --pace 0.4", " --skew", " --snapshot-every 50"]
        options = "".join(option for option in options if draw.random() < 0.6)
        line = f"kestrel --grid 32,32,32 --steps {{steps}}{options}"
        return Twin(line, can_pace=False, tile="8,8,8")

    def play(self):
        model, never = self._job.folder / "model.h5", self._job.folder / "never"
        for how in ("missing", "cut", "flat", "nan", "negative", "too fast"):
            self._write_spoilt(model, how)
            line = [BIN / "kestrel", "--model", model, "--velocity-range", "1500,3000"]
            done = self.aside("create", never, "--nodes", 1, "--", *line, "--steps", ENDLESS)
            is_refused = done.returncode == 1 and len(done.stderr.splitlines()) == 1
            self.require("D61", is_refused and not never.exists(), f"{how}: {done.stderr}")
        super().play()

    def _write_spoilt(self, path, how):
        if how == "missing":
            return
        velocity = numpy.full((17, 20, 24), 2000, numpy.float32)
        wrong = {"nan": numpy.nan, "negative": -2000, "too fast": 3001}
        velocity.flat[self._draw.randrange(velocity.size)] = wrong.get(how, 2000)
        with h5py.File(path, "w") as file:
            file["velocity"] = velocity[0, 0] if how == "flat" else velocity
        if how == "cut":
            path.write_bytes(path.read_bytes()[: self._draw.randrange(path.stat().st_size)])


SCENES = (Medleys, LaterMedleys, Languages, Slips, Kestrels)
