"""One program with members and files, in the resizes that are hardest on the protocol."""

import contextlib
import json
import os
import resource
import subprocess
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from zlib import crc32

from rig.job import BY_NODE
from rig.programs import Program

from .ledgers import Ledgers
from .long_jobs import Days
from .scene import ANY_NUMBER, Scene
from .sickness import Store
from .slurm import Slurm

LOGS = ("loop.log", "tiles.log")


def _files_in(folder):
    return {str(p.relative_to(folder)): p.read_bytes() for p in folder.rglob("*") if p.is_file()}


@dataclass(frozen=True)
class Witness(Program):
    @classmethod
    def of(cls, edge, members, tile, write_every=4, busy=False):
        line = f"witness --edge {edge} --members {members} --write-every {write_every}"
        return cls(line + " --busy" * busy + " --steps {steps}", tile=f"{tile},{tile}")

    def reference(self, steps, exported=()):
        with tempfile.TemporaryDirectory() as folder:
            env = os.environ | {"BELLOWS_TILE": self.tile, "BELLOWS_FILES": folder}
            *output, last = subprocess.check_output(
                self.command(steps), env=env, text=True
            ).splitlines()
            object.__setattr__(self, "files", _files_in(Path(folder)))
        return {"digest": last.split()[-1], "output": output, "fields": {}}


class Witnessed:
    """A reader follows JOB/files. All that it saw, and the files at the end, must be exact."""

    can_sicken = False

    def play(self):
        if not self.can_sicken:
            BY_NODE.clear()  # With anything `--unchecked`, only the coordinator runs the time loop.
        self._prefixes, self._torn, self._furthest = [], [], {}
        threading.Thread(target=self._read_on, daemon=True).start()
        self.act()
        self._judge_the_files()

    def act(self):
        super().play()

    def _read_on(self):
        folder = self._job.path / "files"
        while True:
            time.sleep(0.25)
            with contextlib.suppress(FileNotFoundError):
                for name in LOGS:
                    seen = (folder / name).read_bytes()
                    self._prefixes.append((name, len(seen), crc32(seen)))
                    self._saw(name, len(seen))
                head, *lines = (folder / "latest").read_text().splitlines() or ["0 0"]
                step, count = map(int, head.split())
                if lines[count:] != [f"end {step}"] or len(set(lines)) != 2:
                    self._torn.append(step)
                self._saw("latest", step)

    def _saw(self, name, how_far):
        """The amendment that ends the job rightly puts the files back to its checkpoint."""
        is_ending = self._client.events("suspended", cause="requested")
        if how_far < (before := self._furthest.get(name, 0)) and not is_ending:
            self.require("FILES", False, f"{name} went back from {before} to {how_far}")
        self._furthest[name] = how_far

    def _judge_the_files(self):
        due, found = self._job.program.files, _files_in(self._job.path / "files")
        differ = sorted(name for name in {*due, *found} if due.get(name) != found.get(name))
        size = sum(map(len, due.values()))
        self.require("FILES", not differ, f"{len(due)} files of {size} bytes; differ: {differ}")
        prefixes = [*self._prefixes]
        wrong = [(n, size) for n, size, crc in set(prefixes) if crc32(due[n][:size]) != crc]
        self.require("FILES", not wrong, f"{len(prefixes)} readings of logs; wrong: {wrong[:3]}")
        self.require("FILES", not self._torn, f"versions that were seen in part: {self._torn}")

    def rest_on(self, nodes):
        job = self._job
        self.join()
        job.grant(max(0, nodes - len(self._staying(job.alive()))), prepare=self._furnish)
        job.settle(resume=lambda: job.grant(nodes, prepare=self._furnish))
        self.comes_next("saved", 20)

    def counting(self, kind):
        seen = len(self._client.events(kind))
        return lambda: self._client.events(kind)[seen:]

    def ask_back(self, names, *options):
        self._asked_back.update(names)
        return self._job.release(names, *options)

    def see_off(self, leavers):
        self.expect(lambda: self.have_exited(leavers), "the leavers to exit", 200)


class Testimony(Witnessed, Scene):
    """Members and files amid a storm, on nodes with few open files or little memory."""

    links = (16, 60)
    paces = (0.3,)

    @staticmethod
    def program(draw):
        return Witness.of(*draw.choice([(256, 3, 64), (128, 12, 64), (200, 5, 50)]))

    def _furnish(self, name):
        node, limit = self._job.nodes[name], self._draw.choice([96, 128, 1024])
        node.options += ("--memory", self._draw.choice(["4M", "6M", "64M"]))
        space = self._draw.choice(["unlimited", 900 << 20])
        launcher = (*node.place.launcher, "prlimit", f"--nofile={limit}", f"--as={space}")
        node.place = node.place._replace(launcher=launcher)


class NoDescriptors(Witnessed, Scene):
    """Copies have spilt. For some seconds nodes can open no file, and meanwhile another dies."""

    links = (60,)
    paces = (0.3,)

    @staticmethod
    def program(draw):
        return Witness.of(256, 3, 64, write_every=1000)

    def _furnish(self, name):
        self._job.nodes[name].options += ("--memory", self.by_seed("2M", "3M"))

    def act(self):
        job, draw = self._job, self._draw
        job.start(6, "--save-every", 20, prepare=self._furnish)
        for _ in range(3):
            self.rest_on(6)
            victim, *others = (name for name in self.members() if name != job.coordinator())
            restores = self.counting("restoring")
            others = others[: self.by_seed(4, 4, 1)]
            job.notes.add("note", short_of_files={n: len(self._faults.spilled(n)) for n in others})
            cures = [self._use_up_files(job.nodes[name].process.pid) for name in others]
            self._faults.kill(victim)
            self._comes_soon(restores, 30)
            time.sleep(draw.choice([1, 3, 15]))
            for cure in cures:
                cure()
            self.comes_next("step", 30)
        self.end()

    @staticmethod
    def _use_up_files(pid):
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))

        def cure():
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)

        return cure


class Sprints(Witnessed, Scene):
    """Faults and resizes meet short reducing supersteps, while every node runs the time loop."""

    links = (2000,)

    @staticmethod
    def program(draw):
        return Witness.of(16, draw.choice([2, 3]), 8, write_every=draw.choice([97, 500]))

    def act(self):
        job, draw = self._job, self._draw
        self._client.poll_every_s = 1
        saves = draw.choice([[], ["--save-every", 1000]])
        job.start(nodes := draw.choice([3, 3, 4, 5]), "--checkpoint-every", 10, *saves)
        upsets = [self._kill, self._kill_two, self._pause, self._partition, self._upset_ledger]
        upsets += [lambda _: self._faults.kill(job.coordinator()), lambda _: job.grant(2)]
        upsets += [lambda _: self.reclaim([job.coordinator()]), self._bad_link, self._restart]
        for upset in draw.sample(upsets, len(upsets)):
            self.join()
            self.top_up(nodes)
            job.notes.add("note", all_run_the_loop=self._all_run_the_loop())
            time.sleep(draw.uniform(0, 0.5))
            upset(self.members())
            self.steps_on()
        self.end()

    def _all_run_the_loop(self):
        def lines():
            nodes = [self._job.nodes[name] for name in self._job.alive()]
            return {node.name: node.process.log.read_text().count("a thousand") for node in nodes}

        def all_have_printed():
            working, now = set(self._job.layout()["owners"]), lines()
            return len(working) > 1 and all(now.get(n, 0) > before.get(n, 0) for n in working)

        before = lines()
        return self._comes_soon(all_have_printed, 10)


class RackedWitness(Witnessed, Days):
    """Members and files through a long job's faults on three racks."""

    paces = (0.3,)
    program = Testimony.program

    def _trials(self):
        return super()._trials()[:-1]


class LedgerWitness(Witnessed, Ledgers):
    """Members and files, while the ledger comes back old or empty, or everything does."""

    paces = (0.3,)
    program = Testimony.program


class StoreWitness(Witnessed, Store):
    """Members and files, while the store is slow, full, stale or hung."""

    paces = (0.3,)
    can_sicken = True
    program = Testimony.program

    def act(self):
        """A large file that finds no room stops the job, and the next grant resumes it."""
        self._client.failures_expected = ANY_NUMBER
        super().act()


class SubmittedWitness(Witnessed, Slurm):
    """Members and files under Slurm, and an operator's limit."""

    program = Testimony.program

    def _job_options(self):
        options = ["--tile", self._job.program.tile, "--keep-extras", "--memory", "8M"]
        return [*super()._job_options(), *options]

    def _end(self):
        """A limit must outlive the machine that was to enforce it."""
        job, nodes = self._job, self._steady()
        refusal = self.aside("limit", job.path, "--core", 1)
        self.require("LIMIT", refusal.returncode, f"one node is too few: {refusal.stderr}")
        job.must("limit", "--extras", 0)
        time.sleep(self._draw.uniform(0, 1))
        self._kill_machine([node for node in nodes if not node["extra"]])

        def keeps_to_it():
            return not self._slurm.queue("--partition=scavenge") and len(self._slurm.queue()) == 3

        self.require("LIMIT", self._comes_soon(keeps_to_it, 120), "only the core is left")
        has_extras = self._comes_soon(lambda: self._slurm.queue("--partition=scavenge"), 15)
        self.require("LIMIT", not has_extras, "no extra is asked for again")
        super()._end()


class Deep(Witnessed, Scene):
    """Nine nodes of twelve go with little notice to spare. One node dies late in the drain."""

    links = (8, 12)
    paces = (1.5, 12, 12, 12)  # An early cut needs supersteps of seconds.
    failure_timeout = 8
    nodes, staying = 12, 3

    @staticmethod
    def program(draw):
        return Witness.of(*draw.choice([(1024, 1, 128), (512, 4, 64), (384, 7, 96)]))

    def act(self):
        saves = self._draw.choice([[], ["--save-every", 8]])
        self._job.start(self.nodes, *saves, prepare=self._furnish)
        for _ in range(2):
            self.rest_on(self.nodes)
            self._trial()
        self.end()

    def _hinder(self, survivors):
        """Returns the cure."""
        return lambda: None

    def _trial(self):
        job, draw, names = self._job, self._draw, self.members()
        survivors, leavers = names[: self.staying], names[self.staying :]
        cure = self._hinder(survivors)
        asked = self.aside("release", job.path, "--names", ",".join(leavers), "--dry-run", "--json")
        estimate = json.loads(asked.stdout)["estimate_s"]
        within = min(120, max(25, round(estimate * draw.choice([1.3, 1.6, 2, 2.5]))))
        commits = self.counting("resize_commit")
        self.ask_back(leavers, "--within", within)
        when = draw.choice([0.4, 0.5, 0.6, 0.7, 0.8, "commit", "commit", None])
        victim = draw.choice([survivors[0], survivors[1], leavers[0], job.coordinator()])
        job.notes.add("note", estimate=estimate, within=within, when=when, victim=victim)
        if when:
            self._comes_soon(commits, 120 if when == "commit" else when * estimate)
            time.sleep(draw.choice([0, 0, 0.5, 1.5]))
            if victim in job.alive():
                self._faults.kill(victim)
        self.see_off(leavers)
        cure()
        self.steps_on()


class Starved(Deep):
    """The same, but the kernels compute, and the survivors have one core between them."""

    paces = (0.5, 1.5)

    @staticmethod
    def program(draw):
        return Witness.of(*draw.choice([(1024, 1, 128), (512, 4, 64)]), busy=True)

    def __init__(self, job, seed):
        super().__init__(job, seed)
        cores = sorted(os.sched_getaffinity(0))
        self._cores = self._draw.sample(cores, min(3, len(cores)))

    def _furnish(self, name):
        node, cores = self._job.nodes[name], ",".join(map(str, self._cores))
        node.place = node.place._replace(launcher=(*node.place.launcher, "taskset", "-c", cores))

    def _hinder(self, survivors):
        def confine(cores):
            for name in set(survivors) & set(self._job.alive()):
                for task in Path(f"/proc/{self._job.nodes[name].process.pid}/task").glob("*"):
                    with contextlib.suppress(ProcessLookupError):
                        os.sched_setaffinity(int(task.name), cores)

        confine(self._cores[:1])
        return lambda: confine(self._cores)


class Lopsided(Deep):
    """The same, but one survivor's link is four or eight times as slow as the others'."""

    links = (16, 24)
    staying = 4

    def _hinder(self, survivors):
        network, address = self._job.network, self._job.nodes[survivors[-1]].place.address
        mbit = network.mbit / self._draw.choice([4, 8])
        self._job.notes.add("note", slow=survivors[-1], mbit=mbit)
        network.cap(address, mbit)
        if self._draw.random() < 0.5:  # The job may have timed the link by then, or not.
            self.comes_next("saved", 40)
        return lambda: network.cap(address, network.mbit)


class Tides(Witnessed, Scene):
    """A deep shrink, and a regrow that meets a crash, a release, or nodes on probation."""

    links = (8, 16)
    paces = (1,)
    failure_timeout = 5

    @staticmethod
    def program(draw):
        return Witness.of(*draw.choice([(640, 1, 64), (256, 6, 64)]))

    def act(self):
        job, draw = self._job, self._draw
        job.start(10, *draw.choice([[], ["--save-every", 10]]), prepare=self._furnish)
        trials = [self._crash, self._release, self._probation]
        for trial in draw.sample(trials, len(trials)):
            self.rest_on(10)
            job.notes.add("note", trial=trial.__name__)
            old = self.members()
            self.ask_back(old[3:])
            self.see_off(old[3:])
            trial(old[:3])
            self.steps_on()
        self.end()

    def _furnish(self, name):
        """On odd seeds, all nodes are on two hosts."""
        if self.seed % 2:
            self._job.nodes[name].host = f"host{int(name[4:]) % 2}"

    def _regrow(self):
        """Returns the newcomers, while they are being seeded."""
        begun, new = self.counting("resize_begin"), self._job.grant(9, prepare=self._furnish)
        self._comes_soon(begun, 60)
        time.sleep(self._draw.uniform(0, 3))
        return new

    def _crash(self, old):
        new, commits = self._regrow(), self.counting("resize_commit")
        if self._draw.random() < 0.4:
            self._comes_soon(commits, 60)
        self._faults.kill(self._draw.choice([*old, new[0]]))

    def _release(self, old):
        new = [name for name in self._regrow() if self._client.events("joined", node=name)]
        leavers = old[: self._draw.randint(1, 3)] + new[: self._draw.choice([0, 2])]
        self.ask_back(leavers)
        self.see_off(leavers)
        self._faults.kill(self.members()[0])

    def _probation(self, old):
        """A node that was lost is back as a spare, and then the others must go."""
        losses, joins = self.counting("lost"), self.counting("joined")
        heal = self._draw.choice([self._faults.pause, lambda n: self._faults.partition([n])])
        heal = heal(old[0])
        self._comes_soon(losses, 60)
        heal()
        self._comes_soon(joins, 60)
        leavers = old[1 : self._draw.choice([2, 3])]
        self.ask_back(leavers)
        if self._draw.random() < 0.5:
            self._regrow()
        self.see_off(leavers)


class Throng(Witnessed, Scene):
    """A hundred nodes join twelve at once, on four racks. One rack dies, and most nodes must go."""

    links = (4,)
    paces = (60,)
    failure_timeout = 20
    needs_the_machine = True

    @staticmethod
    def program(draw):
        return Witness.of(512, 7, 64, write_every=3)

    def _furnish(self, name):
        self._job.nodes[name].rack = f"rack{int(name[4:]) % 4}"

    def act(self):
        job, draw = self._job, self._draw
        resource.setrlimit(
            resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2
        )
        self._client.poll_every_s, self._client.patience_s = 1, 300
        job.start(12, "--save-every", 4, prepare=self._furnish)
        self.rest_on(112)
        self._faults.kill(job.coordinator())
        self._upset_ledger(None)
        self.steps_on()
        self.rest_on(112)
        rack = f"rack{draw.randrange(4)}"
        self._faults.kill(*(name for name in job.alive() if job.nodes[name].rack == rack))
        self.steps_on()
        self.rest_on(104)
        names, commits = self.members(), self.counting("resize_commit")
        self.ask_back(names[24:], "--within", 30)
        self._comes_soon(commits, draw.uniform(5, 20))
        self._faults.kill(names[0])
        self.see_off(names[24:])
        self.end()


SCENES = (
    Testimony,
    NoDescriptors,
    Sprints,
    RackedWitness,
    LedgerWitness,
    StoreWitness,
    SubmittedWitness,
    Deep,
    Starved,
    Lopsided,
    Tides,
    Throng,
)
