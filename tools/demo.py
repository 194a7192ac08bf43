#!/usr/bin/python3
"""Runs Kestrel through a grant in dribs, a reclaim and a crash, and checks the answer."""

import os
import signal
import statistics
import time
from pathlib import Path

from storytelling import say, tell  # First, as it makes the harness importable.
from harness import Workload

KESTREL = Workload("kestrel --grid 96,96,96 --noise 1 --steps {steps}")
STEPS = 110
PACE = 2.0  # Node-seconds a superstep, by sleeping, so that nine nodes fit on a small machine.
BAR_CELLS_PER_S = 40
REPORT = Path(__file__).resolve().parents[1] / "out" / "demo.html"


def show_speed(job, nodes, supersteps=5):
    """Lets the job run for a while at this size, and draws how long a superstep takes."""
    mark = job.events.mark()
    job.events.wait("step", step=job.status()["step"] + supersteps, after=mark)
    ends = [event["t"] for event in job.events.all("step", after=mark, nodes=nodes)]
    seconds = statistics.median(later - earlier for earlier, later in zip(ends, ends[1:]))
    bar = "#" * min(round(seconds * BAR_CELLS_PER_S), 40)
    say(f"  on {nodes} nodes, a superstep takes {seconds:.2f} s  {bar}")


def await_size(job, mark, nodes):
    commit = job.events.wait("resize_commit", after=mark)
    job.events.wait("step", after=mark, nodes=nodes, layout=lambda n: n >= commit["layout"])


def tell_move(job, mark, began, outcome):
    moved = sum(event["bytes"] for event in job.events.all("resize_begin", after=mark))
    ends = [event["t"] for event in job.events.all("step", after=mark)]
    gaps = [later - earlier for earlier, later in zip(ends, ends[1:])]
    say(f"  {outcome} after {time.monotonic() - began:.1f} s; {moved / 2**20:.0f} MiB moved")
    say(f"  meanwhile it ran {len(ends)} supersteps, the longest in {max(gaps, default=0):.2f} s")


def grow_in_dribs(job):
    say("\nThe scheduler grants five more nodes, a few at a time.")
    first, began = job.events.mark(), time.monotonic()
    for count, nodes in [(2, 6), (1, 7), (2, 9)]:
        say(f"$ bellows add JOB --nodes {count}")
        mark = job.events.mark()
        job.add(count)
        await_size(job, mark, nodes)
    tell_move(job, first, began, "all are at work")
    show_speed(job, 9)


def give_back(job):
    say("\nAn urgent job needs six of them.")
    say("$ bellows release JOB --any 6 --wait")
    mark, began = job.events.mark(), time.monotonic()
    job.release(any=6)
    await_size(job, mark, 3)
    tell_move(job, mark, began, "all are returned")
    show_speed(job, 3)


def crash_in_mid_move(job):
    status = job.status()
    victim = next(node for node in status["nodes"] if node["name"] != status["coordinator"])
    say("\nTwo more come, and a node dies while its tiles are on their way to them.")
    say(f"$ bellows add JOB --nodes 2; kill -9 {victim['pid']}")
    mark = job.events.mark()
    job.add(2)
    job.events.wait("resize_begin", after=mark)
    os.kill(victim["pid"], signal.SIGKILL)
    rollback = job.events.wait("rollback", after=mark)
    assert rollback["source"] == "memory"
    say(f"  {victim['name']} is lost; the job goes on from step {rollback['step']}, held in memory")
    job.events.wait("step", after=mark, nodes=4)
    show_speed(job, 4)


def play(job):
    say("Kestrel, a seismic inversion, starts on four nodes. Sleeps stand in for most of its work.")
    say(f"$ bellows run JOB --nodes 4 -- kestrel --steps {STEPS} ...")
    job.run(4, KESTREL.command(STEPS, pace=PACE))
    job.events.wait("step")
    show_speed(job, 4)
    grow_in_dribs(job)
    give_back(job)
    crash_in_mid_move(job)
    job.digest()
    REPORT.parent.mkdir(exist_ok=True)
    job.command("report", REPORT)
    return KESTREL.command(STEPS)


if __name__ == "__main__":
    tell(play, "grown, shrunk and crashed")
    say(f"\nThe job's report, for a browser: {REPORT}")
