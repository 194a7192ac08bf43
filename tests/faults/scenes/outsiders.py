"""What must leave a running job alone: strangers, copies of its folder, and mistaken commands."""

import contextlib
import re
import stat
import subprocess
import sys
import time
from pathlib import Path

from rig.programs import BIN, Reef

from .scene import Scene

_STRANGER = Path(__file__).resolve().parents[1] / "rig" / "stranger.py"
_OF_A_PROCESS = ("cmdline", "environ")


class Outsider(Scene):
    """Its clients also do `meddle`, amid ordinary faults."""

    faults = 6

    def _ask_for_output(self):
        super()._ask_for_output()
        self._later(self._client.command, "report", self._job.folder / f"{time.time()}.html")

    def _wait_for_the_next(self):
        super()._wait_for_the_next()
        self.meddle()


class Strangers(Outsider):
    """Garbage, floods and another job's certificate reach every port. Keys are searched for."""

    def meddle(self):
        job, other = self._job, self._job.folder / "scratch" / "other"
        if not other.exists():
            self.aside("create", other, "--nodes", 1, "--", *job.program.command())
        ledger = (job.path / "ledger" / "first.json").read_text()
        nodes = [node["address"] or "" for node in self._client.poll("status")["nodes"]]
        ports = set(re.findall(r"\d+\.\d+\.\d+\.\d+:\d+", " ".join([ledger, *nodes])))
        line = [*job.network.core.launcher, sys.executable, _STRANGER, other / "credentials"]
        answers = subprocess.check_output([*line, *ports], text=True)
        self.require("D57", ports and not answers, f"no stranger is answered: {answers}")
        self._look_for_keys()
        for path in (job.path, *job.folder.glob("scratch/node*/*")):
            with contextlib.suppress(FileNotFoundError):
                self.require("D59", stat.S_IMODE(path.stat().st_mode) == 0o700, f"{path} is 0700")

    def _look_for_keys(self):
        job = self._job
        keys = [path.read_bytes().splitlines()[1] for path in job.path.glob("*/*key.pem")]
        places = [*job.folder.glob("*.log"), job.notes.path]
        for node in job.alive():
            places += [Path(f"/proc/{job.nodes[node].process.pid}/{p}") for p in _OF_A_PROCESS]
        shown = []
        for place in places:
            with contextlib.suppress(OSError):
                text = place.read_bytes()
                shown += [str(place) for key in keys if key in text]
        self.require("D58", keys and not shown, f"no key is shown: {shown}")


class Copies(Outsider):
    """A copy of JOB is steered and cancelled, and commands that make no sense are given."""

    def meddle(self):
        job, copy = self._job, self._job.folder / "scratch" / "copy"
        subprocess.run(["rm", "-rf", copy])
        subprocess.run(["cp", "-a", "--sparse=always", job.path, copy], stderr=subprocess.DEVNULL)
        for verb, *args in (["suspend"], ["release", "--any", 1], ["checkpoint"]):
            self.require("D55", self.aside(verb, copy, *args).returncode == 1, f"{verb} of a copy")
        self.aside("cancel", copy)
        never = job.folder / "scratch" / "never"
        done = self.aside("create", never, "--nodes", 1, "--", BIN / "reef", "--nonsense")
        self.require("D55", done.returncode and not never.exists(), "a failed create leaves none")
        for args in (["--names", "nobody"], ["--any", 1000], ["--any", 1, "--within", "soon"]):
            done = self._client.command("release", "--json", *args)
            self.require("D20", done["code"] != 0, f"release {args} is refused")
        done = self.aside("run", job.path, "--nodes", 1)
        self.require("D53", done.returncode == 1, f"run on a running job: {done.stderr}")


class Runs(Scene):
    """`bellows run` loses its etcd, is killed with its nodes at any moment, and is run again."""

    links = (None,)
    can_sicken = False

    @staticmethod
    def program(draw):
        return Reef.of(63)

    def play(self):
        job, client, draw = self._job, self._client, self._draw
        job.start(2, *self._job_options())
        job.suspend()
        job.ledgers["first"].kill()
        for _ in range(5):
            job.run(draw.choice([1, 2, 4]))
            self.steps_on(60)
            time.sleep(draw.uniform(0, 6))
            if draw.random() < 0.5:
                client.command("add", "--nodes", 2)
            if draw.random() < 0.5:
                self._kill_etcd()
            client.command("report", job.folder / "report.html")
            self._kill_run()
            client.command("report", job.folder / "report.html")
        job.run(2)
        self.steps_on(60)
        job.finish()
        done = self.aside("run", job.path, "--nodes", 1)
        digest = client.events("finished")[0]["digest"]
        self.require("D53", digest in done.stdout, "a finished job prints its digest")

    def _kill_etcd(self):
        self._job.notes.add("fault", what="ledger_kill", member="first")
        subprocess.run(["kill", "-KILL", str(self._job.runner.child("etcd"))])
        time.sleep(1)
        self._client.command("add", "--nodes", 1)
        self.require("D52", self.comes_next("resize_commit", 60), "run restarts its etcd")

    def _kill_run(self):
        nodes = self._client.poll("status")["nodes"]
        pids = [self._job.runner.child("etcd"), *(node["pid"] for node in nodes)]
        self._job.notes.add("fault", what="kill", nodes=[node["name"] for node in nodes])
        self._faults.kill_run()
        gone = self._comes_soon(lambda: not any(map(_is_alive, pids)), 10)
        self.require("D52", gone, f"run takes its processes with it: {pids}")


def _is_alive(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"


SCENES = (Strangers, Copies, Runs)
