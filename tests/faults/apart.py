#!/usr/bin/python3
"""A round of faults on separate machines, with no remote shell. The README says how to run it.

Each machine runs this once, with the same options but for its own number and address. Machine 0
serves the ledger and is the client. The others work out one timetable, and each plays its part.
"""

import argparse
import random
import threading
import time
from pathlib import Path

from rig.job import Job, Machine
from rig.programs import Marsh, Reef

PAUSE_S = 25
# A fraction of the machines that have nodes: about as deep as 200 back from 512.
RECLAIMED = 0.4


def timetable(options):
    """Who does what, in turns: a list of (method of `Host`, argument, machines)."""
    draw, hosts = random.Random(options.seed), list(range(1, options.machines))
    working, turns = hosts[: options.working], []
    for act in options.acts:
        act, _, argument = act.partition(":")
        if act == "grant":
            chosen = [host for host in hosts if host not in working]
        else:
            chosen = draw.sample(
                working, round(RECLAIMED * len(working)) if act == "reclaim" else 1
            )
        if act in ("grant", "reclaim", "crash"):
            working = sorted(set(working) ^ set(chosen))
        turns.append((act, argument, chosen))
    return turns


class Host:
    def __init__(self, job, options):
        self._job, self._count = job, options.nodes_each
        self._draw = random.Random(f"{options.seed} {options.index}")
        self._dribs_s = options.gap / 3
        self._options = ("--memory", options.memory) if options.memory else ()
        self.cures = []

    def start(self):
        self._job.grant(self._count, *self._options)

    def grant(self, _):
        time.sleep(self._draw.uniform(0, self._dribs_s))
        self.start()

    def reclaim(self, _):
        for name in self._job.alive():
            self._job.sigterm(name)

    def crash(self, _):
        self._job.faults.kill(*self._job.alive())

    def pause(self, _):
        heal = self._job.faults.pause(self._draw.choice(self._job.alive()))
        time.sleep(PAUSE_S)
        heal()

    def sicken(self, ailment):
        """A fresh node takes the place of the sick one, once that has gone."""
        name = self._draw.choice(self._job.alive())
        setting = 16 << 10 if ailment == "failing_allocations" else 1
        self.cures.append(self._job.faults.sicken(name, ailment, setting).heal)
        while name in self._job.alive():
            time.sleep(0.2)
        if self._job.nodes[name].process.code > 0 or ailment == "crashing_kernels":
            self._job.grant(1, *self._options)

    def grant_sick(self, ailment):
        def afflict(name):
            self.cures.append(self._job.faults.sicken(name, ailment).heal)

        self._job.grant(1, *self._options, prepare=afflict)


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def play_host(job, options, moments):
    host = Host(job, options)
    sleep_until(options.start)
    if options.index <= options.working:
        host.start()
    for moment, (act, argument, chosen) in zip(moments, timetable(options)):
        sleep_until(moment)
        if options.index in chosen:
            threading.Thread(target=getattr(host, act), args=[argument], daemon=True).start()
    sleep_until(moments[-1])
    while job.alive():
        time.sleep(0.2)
    for cure in host.cures:
        cure()


def play_client(job, options, moments):
    job.client.patience_s = options.patience
    try:
        job.create(options.working * options.nodes_each, "--checkpoint-every", options.checkpoint)
        sleep_until(moments[-1])
        job.client.wait_status(lambda s: s["state"] == "running" and not s["resize"], "calm")
        job.finish()
    finally:
        job.close()


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("acts", nargs="+", help="grant, reclaim, crash, pause, sicken:AILMENT, grant_sick:AILMENT")
    add("--index", type=int, required=True, help="of this machine, from 0")
    add("--listen", default="127.0.0.1", help="its address")
    add("--machines", type=int, required=True)
    add("--working", type=int, required=True, help="machines that have nodes at the start")
    add("--nodes-each", type=int, default=1)
    add("--threads", type=int, default=1)
    add("--memory", help="of each node")
    add("--edge", type=int, default=255, help="of the program's cube, whose cells have 12 bytes")
    add("--marsh", type=int, nargs=3, metavar="N", help="run it: patches, snapshot-every, thin")
    add("--job", type=Path, required=True, help="on shared storage")
    add("--out", type=Path, required=True, help="for this machine's part of the record")
    add("--start", type=float, required=True, help="of the first nodes, in Unix time")
    add("--gap", type=float, default=30, help="seconds between two acts; twice that at each end")
    add("--checkpoint", type=float, default=30, help="seconds between two checkpoints")
    add("--patience", type=float, default=400, help="seconds that the client waits for anything")
    add("--seed", type=int, default=1)
    return parser.parse_args()


def main():
    options = parse_options()
    machine = Machine(f"m{options.index}", options.listen, options.job)
    program = Marsh.of(*options.marsh) if options.marsh else Reef.of(options.edge)
    is_host = options.index > 0
    job = Job(
        options.out, program, pace=0, threads=options.threads, can_sicken=is_host, machine=machine
    )
    turns = [*range(2, 2 + len(options.acts)), 3 + len(options.acts)]
    moments = [options.start + turn * options.gap for turn in turns]
    (play_host if is_host else play_client)(job, options, moments)


if __name__ == "__main__":
    main()
