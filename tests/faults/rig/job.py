"""One job, run as a scheduler would run it, with everything written down."""

import contextlib
import json
import re
import shutil
import signal
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import h5py

from . import clocks, hosts, oracles
from .chart import Chart
from .disk import Disk
from .faults import Faults
from .network import Loopback, Network, Place
from .processes import Process
from .programs import BIN, PROGRAMS
from .recorder import Notes, Recorder


@dataclass
class Node:
    name: str
    host: str
    place: Place
    scratch: Path
    options: tuple
    process: Process = None
    rack: str = None
    threads: int = None  # If not the job's.
    skew_s: int = 0
    chart: Chart = None


# The variables by which chart.py and clocks.py make one node differ from the others.
BY_NODE = "LD_PRELOAD CLOCK_SKEW_S SICKNESS_CHART SICKNESS_JOB SICKNESS_SCRATCH".split()


class Machine(NamedTuple):
    """One of several that share a job. Each has a `Job` of its own, for its own processes."""

    name: str
    address: str
    job: Path


class Job:
    """`mbit` caps every link; without it nodes share loopback, and nothing needs root.

    With `can_sicken`, every node has a chart, and runs with the library that obeys it. If
    links are capped too, the job's folder is a disk of its own.
    """

    def __init__(
        self,
        folder,
        program="kestrel",
        *,
        pace=2,
        mbit=None,
        failure_timeout=10,
        threads=1,
        clocks_differ=False,
        can_sicken=False,
        machine=None,
    ):
        self.folder, self.path = folder, machine.job if machine else folder / "job"
        folder.mkdir(parents=True, exist_ok=True)
        self.program = PROGRAMS[program] if isinstance(program, str) else program
        self._pace, self._threads, self._machine = pace, threads, machine
        self.failure_timeout = failure_timeout
        self.network = Network(mbit) if mbit else Loopback(machine and machine.address)
        self.disk = Disk(self.path) if can_sicken and mbit else None
        self.notes = Notes(folder / "record.jsonl")
        facts = {"failure_timeout": failure_timeout, "clocks_differ": clocks_differ}
        self.notes.add("job", **facts, program=self.program.line, mbit=mbit)
        self.client = Recorder(self.path, self.notes, self.network.core.launcher, clocks_differ)
        self.faults = Faults(self, machine.name if machine else "")
        self.nodes, self.ledgers, self.runner = {}, {}, None
        self.can_sicken, self.wipes_released = can_sicken, True
        self._exported = set()
        self.client.on_event.append(self._wipe_if_released)

    def create(self, nodes, *options, members=("first",), **length):
        command = self.program.command(pace=self._pace, **length)
        options += ("--failure-timeout", self.failure_timeout)
        options += ("--tile", self.program.tile) if self.program.tile else ()
        options += tuple(f"--unchecked={name}" for name in BY_NODE)
        self.must("create", "--nodes", nodes, *options, "--", *command)
        self.notes.add("ledger", members=len(members))
        for member in members:
            self.start_ledger(member)
        self.client.watch()

    def start(self, nodes, *options, prepare=None, **how):
        """Returns once a superstep is saved on so many nodes."""
        self.create(nodes, *options, **how)
        self.grant(nodes, prepare=prepare)
        self.client.wait("saved")
        return self

    def start_ledger(self, member="first"):
        log = self.folder / f"ledger-{member}.log"
        served = log.read_text().count(" is at ") if log.exists() else 0
        line = self.client.line("ledger", "--listen", self.network.core.address, "--name", member)
        ledger = self.ledgers[member] = Process(line, log)
        self.client.wait_until(
            lambda: log.read_text().count(" is at ") > served or not ledger.running, "the ledger"
        )
        assert ledger.running, f"the ledger did not start: {ledger.last_words()}"

    def grant(self, count, *options, host=None, prepare=None):
        """Starts nodes, and returns their names. `prepare` sees each before it starts."""
        nodes, host = [], host or (self._machine and self._machine.name)
        for _ in range(count):
            name = f"{self._machine.name if self._machine else ''}node{len(self.nodes) + 1}"
            scratch = self.folder / "scratch" / name
            node = Node(name, host or name, self.network.place(), scratch, options)
            if self.can_sicken:
                node.chart = Chart(self.folder / f"{name}.chart")
            self.faults.admit(node)
            nodes.append(self.nodes[name])
        for node in nodes:
            if prepare:
                prepare(node.name)
            self.launch(node)
        return [node.name for node in nodes]

    def launch(self, node):
        def note_exit(process):
            self.notes.add("node_exit", node=node.name, code=process.code, err=process.last_words())

        node.scratch.mkdir(parents=True, exist_ok=True)
        line = [*node.place.launcher, *(clocks.launcher(node.skew_s) if node.skew_s else ())]
        line += () if self._machine else hosts.launcher(node.host, self.folder)
        line += node.chart.launcher(self.path, node.scratch) if node.chart else []
        line += [BIN / "bellows", "node", self.path, "--name", node.name]
        line += ["--listen", node.place.address, "--host-id", node.host]
        line += ["--threads", node.threads or self._threads]
        line += ["--scratch", node.scratch, *node.options]
        line += ["--rack", node.rack] if node.rack else []
        facts = {
            "host": node.host,
            "rack": node.rack,
            "skew_s": node.skew_s,
            "options": node.options,
        }
        self.notes.add("node_start", node=node.name, **facts)
        node.process = Process(line, self.folder / f"{node.name}.log", note_exit)

    def run(self, nodes):
        """Resumes the job with `bellows run`, which starts a ledger if there is none."""
        self.notes.add("run")
        line = self.client.line("run", "--nodes", nodes, "--threads", 1)
        self.runner = Process(line, self.folder / "run.log")

    def must(self, verb, *args):
        done = self.client.command(verb, *args)
        assert done["code"] == 0, f"bellows {verb} {args}: {done['err']}"
        return done["out"]

    def release(self, names, *options):
        return json.loads(self.must("release", "--names", ",".join(names), "--json", *options))

    def sigterm(self, name):
        self.notes.add("sigterm", node=name)
        self.nodes[name].process.signal(signal.SIGTERM)

    def checkpoint(self):
        """Returns its step."""
        return int(self.must("checkpoint").split()[-1])

    def export(self, must_succeed=False):
        """Returns the step whose fields were noted, if the program has an oracle to judge them."""
        with tempfile.TemporaryDirectory(dir=self.folder) as folder:
            done = self.client.command("export", f"{folder}/out.h5")
            # One that passed over damage fails, but has written a step all the same.
            is_written = done["code"] == 0 or (not must_succeed and "wrote step" in done["out"])
            if not is_written or not self.program.fields_to_judge():
                return None
            step = int(re.search(r"step (\d+)", done["out"])[1])
            with h5py.File(f"{folder}/out.h5") as file:
                fields = {name: file[name][...] for name in self.program.fields_to_judge()}
        self._exported.add(step)
        self.notes.add("export", step=step, fields=oracles.fingerprint(fields))
        return step

    def alive(self):
        nodes = list(self.nodes.values())
        return [node.name for node in nodes if node.process and node.process.running]

    def coordinator(self):
        return self.client.wait_status(lambda s: s["coordinator"], "a coordinator")["coordinator"]

    def followers(self):
        """The live nodes but for the coordinator."""
        coordinator = self.coordinator()
        return [name for name in self.alive() if name != coordinator]

    def layout(self):
        return self.client.wait_until(lambda: self.client.poll("layout"), "a layout")

    def steps(self, count):
        """Waits for so many more supersteps."""
        now = time.time()
        self.client.wait_until(lambda: len(self.client.events("step", now)) >= count, "supersteps")

    def resumed_from(self, after):
        """Waits for a job that had stopped to go on, and returns (source, step)."""
        rollback = self.client.wait("rollback", after)
        self.client.wait("step", rollback["t"])
        return rollback["source"], rollback["step"]

    def settle(self, resume=None):
        """Waits until every live node works, every leaver has gone and every tile is safe.

        A node may stay spare only where no other has two tiles, so that there is none to give it.
        `resume` is called if the job has suspended itself for want of room, or waits for more.
        """

        def steady(status, on_probation):
            if resume and "does not fit" in (status["outcome"] or "") and not self.alive():
                resume()
            elif resume and "waits for nodes" in str(status["late"]) and len(self.alive()) < 6:
                resume()
            most_tiles = max((n["tiles"] for n in status["nodes"]), default=0)
            states = ("active", "spare") if most_tiles == 1 else ("active",)
            working = {
                (n["name"], n["pid"])
                for n in status["nodes"]
                if n["state"] in states or n["name"] in on_probation
            }
            alive = {(name, self.nodes[name].process.pid) for name in self.alive()}
            troubles = (status[key] for key in ("resize", "exposed", "ledger_away", "note"))
            whole = working == alive and len(working) == len(status["nodes"])
            return status["state"] == "running" and whole and not any(troubles)

        self.client.wait_for_all_to_work(steady, "the job to settle", self.failure_timeout)
        self.steps(1)
        self.client.wait_for_all_to_work(steady, "the job to settle", self.failure_timeout)

    def suspend(self):
        self.must("suspend")
        self.wait_for_exits()

    def move(self, path):
        """Its clients stop looking meanwhile."""
        self.client.close()
        self.path = self.client.job = self.path.rename(path)
        self.client.watch()

    def wait_for_exits(self):
        self.client.wait_until(lambda: not self.alive(), "every node to exit")
        if self.runner:
            self.client.wait_until(lambda: not self.runner.running, "`run` to exit")
            assert self.runner.code == 0, self.runner.last_words()

    def finish(self):
        """Ends an endless job, by suspending it and resuming it with its last superstep near.

        So no test races the job to its end, however slow the machine.
        """
        # Another program could not settle one, and the job would rightly stop in doubt.
        self._suspend_with_no_dispute()
        steps = max(event["step"] for event in self.client.events("step")) + 5
        amend = [BIN / "bellows", "amend", self.path, "--", *self.program.command(steps)]
        subprocess.run(amend, check=True, stdout=subprocess.DEVNULL)
        self.run(2)
        self.await_the_end()

    def _suspend_with_no_dispute(self):
        """One may open at the last moment, and then it takes a resume to settle it."""
        while True:
            self.client.wait_until(lambda: not self._open_disputes(), "disputes to be settled")
            self.suspend()
            if not self._open_disputes():
                return
            now = time.time()
            self.run(2)
            self.resumed_from(now)

    def _open_disputes(self):
        """The nodes that have differed from a tile's owner, with no verdict yet."""
        stops = [e["t"] for e in self.client.events("failed") if "in doubt" in e["why"]]
        nodes = set()
        for warning in self.client.events("warning", max(stops, default=0)):
            if warning["why"].endswith("until that is settled"):
                nodes.add(warning["node"])
            elif warning["why"].startswith("settled: "):
                nodes.discard(warning["node"])
        return nodes

    def await_the_end(self):
        finished = self.client.wait("finished")
        self.wait_for_exits()
        self.notes.add("snapshots", fields=self._read_snapshots())
        self.notes.add("reference", **self.program.reference(finished["step"], self._exported))

    def close(self):
        self.client.close()
        if self.alive():
            self.faults.kill(*self.alive())
        for process in (self.runner, *self.ledgers.values()):
            if process:
                process.kill()
        self.network.close()
        if self.disk:
            self.disk.close()
        # Each member of the ledger has set aside 128 MB.
        for log in self.path.glob("ledger/*/data/member/wal"):
            shutil.rmtree(log, ignore_errors=True)

    def _read_snapshots(self):
        """A hash of the fields in each file, by its superstep. None if it cannot be read."""
        found = {}
        for path in self.path.glob("snapshots/[0-9]*.h5"):
            found[int(path.stem)] = None
            with contextlib.suppress(OSError, KeyError), h5py.File(path) as file:
                fields = {name: file[name][...] for name in file if name != "per_tile"}
                found[int(path.stem)] = oracles.fingerprint(fields)
        return found

    def _wipe_if_released(self, event):
        if event["event"] == "released" and event["node"] in self.nodes and self.wipes_released:
            self.faults.wipe(event["node"])
