"""A job that `submit` runs on a private Slurm, which starts and ends its nodes."""

import contextlib
import os
import signal
import sys
import time

from rig.programs import PROGRAMS, ROOT

from .scene import Scene

sys.path.append(str(ROOT / "tests" / "e2e"))
from harness import children_of, slurm  # noqa: E402


def _descendants_of(pid):
    return [pid, *(each for child in children_of(pid) for each in _descendants_of(child))]


class Slurm(Scene):
    """Under Slurm, nodes and whole machines die, extras are preempted, and the core is renewed."""

    links = (None,)
    can_sicken = False

    @staticmethod
    def program(draw):
        return PROGRAMS["gauntlet"]

    def play(self):
        with slurm.Slurm(6) as self._slurm:
            options = ["--extras", 2, "--extras-with=--partition=scavenge", "--threads", 1]
            options += ["--failure-timeout", self.failure_timeout, *self._job_options()]
            command = self._job.program.command(pace=0.4)
            self._job.must("submit", "--nodes", 3, *options, "--", *command)
            self._client.watch()
            faults = [self._kill_node, self._kill_machine, self._kill_machine, self._cancel_one]
            faults += [self._preempt, self._renew]
            for fault in self._draw.sample(faults, len(faults)):
                nodes, began = self._steady(), time.time()
                fault(nodes)
                self._steady()
                self._judge(fault, self._client.events("rollback", began))
            self._end()

    def _steady(self):
        def is_steady(status, on_probation):
            works = [n["state"] == "active" or n["name"] in on_probation for n in status["nodes"]]
            troubles = (status[key] for key in ("resize", "exposed", "ledger_away", "note"))
            return status["state"] == "running" and works == [True] * 5 and not any(troubles)

        def wait():
            what = "five nodes to work"
            return self._client.wait_for_all_to_work(is_steady, what, self.failure_timeout)

        wait()
        self.comes_next("saved", 30)
        return wait()["nodes"]

    def _judge(self, fault, rollbacks):
        may_use = {self._preempt: set(), self._renew: {"checkpoint"}}.get(fault, {"memory"})
        is_cheap = {rollback["source"] for rollback in rollbacks} <= may_use
        self.require("D60", is_cheap, f"{fault.__name__} cost {rollbacks}")

    def _kill_node(self, nodes):
        node = self._draw.choice(nodes)
        self._kill_all(node, [node["pid"]])

    def _kill_machine(self, nodes):
        """Often the leader's, with its batch script and etcd."""
        (lease,) = (self._job.path / "slurm" / "leader").iterdir()
        leaders = [node for node in nodes if node["name"].endswith(f"-{lease.name}")]
        node = self._draw.choice(leaders * 5 + nodes)
        script = self._slurm.batch_script_of(self._allocation_of(node))
        self._kill_all(node, [*_descendants_of(script), node["pid"]])

    def _kill_all(self, node, pids):
        began = self._job.notes.add("fault", what="kill", nodes=[node["name"]])["t"]
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)
        self._client.wait("rollback", began)

    def _cancel_one(self, nodes):
        node = self._draw.choice(nodes)
        began = self._job.notes.add("fault", what="scancel", nodes=[node["name"]])["t"]
        self._slurm.run("scancel", self._allocation_of(node))
        self._client.wait("joined", began)

    def _preempt(self, _):
        began = time.time()
        urgent = self._slurm.sbatch("sleep 3", "--partition=urgent", "--nodes=3")
        self._client.wait_until(lambda: urgent not in self._slurm.queue(), "the urgent job", 1)
        is_drained = self._client.events("released", began) and time.time() - began < 120
        self.require("D60", is_drained, "extras drain in time")

    def _renew(self, _):
        began, core = time.time(), self._slurm.queue("--partition=normal", "--states=R")
        self._slurm.run("scontrol", "update", f"JobId={self._draw.choice(core)}", "TimeLimit=2")
        self._client.wait("rollback", began)

    def _end(self):
        job = self._job
        job.must("suspend")
        self._await_an_empty_queue()
        steps = self._client.events("step")[-1]["step"] + 5
        job.must("amend", "--", *job.program.command(steps))
        job.must("submit", "--nodes", 2)
        job.await_the_end()
        self._await_an_empty_queue()

    def _allocation_of(self, node):
        return self._slurm.queue("--states=R", f"--nodelist={node['host']}")[0]

    def _await_an_empty_queue(self):
        is_empty = self._comes_soon(lambda: not self._slurm.queue(), 90)
        self.require("D60", is_empty, "nothing stays queued")


SCENES = (Slurm,)
