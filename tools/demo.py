#!/usr/bin/python3
"""Runs Kestrel through a grant in dribs, a reclaim and a crash, and checks the answer."""

import json
import os
import signal
import statistics
import threading

from storytelling import say, tell  # First, as it makes the harness importable.
from harness import Workload, wait_until

KESTREL = Workload("kestrel --grid 96,96,96 --noise 1 --steps {steps}")
STEPS = 90
PACE = 2.0  # Node-seconds a superstep, by sleeping, so that nine nodes fit on a small machine.
BAR_CELLS_PER_S = 50

STORY = {
    "resize_begin": "resize {resize} begins: {from} to {to} nodes, {mib:.1f} MiB to move",
    "resize_commit": "resize {resize} commits",
    "resize_abort": "resize {resize} aborts: {why}",
    "released": "{node} is released",
    "lost": "{node} is lost",
    "rollback": "back to step {step}, from {source}",
}


def step_line(event, seconds):
    bar = "#" * min(round(seconds * BAR_CELLS_PER_S), 44)
    return f"  step {event['step']:3}  {event['nodes']} nodes  {seconds:5.2f} s  {bar}"


def narrate(follower):
    """Prints each superstep's time, and what happens between them, until the job ends."""
    told, last_end = 0, None

    def tell_news():
        nonlocal told, last_end
        ended = not follower.running
        lines = follower.stdout.split("\n")[:-1]
        for event in map(json.loads, lines[told:]):
            if event["event"] == "step":
                if last_end:
                    say(step_line(event, event["t"] - last_end))
                last_end = event["t"]
            elif story := STORY.get(event["event"]):
                say(" " * 12 + "-- " + story.format(mib=event.get("bytes", 0) / 2**20, **event))
        told = len(lines)
        return ended

    wait_until(tell_news, "the job to end", timeout=900)


def let_run(job, supersteps):
    job.events.wait("step", step=job.status()["step"] + supersteps, after=job.events.mark())


def await_commit(job, mark, nodes):
    commit = job.events.wait("resize_commit", after=mark)
    job.events.wait("step", after=mark, nodes=nodes, layout=lambda n: n >= commit["layout"])


def grow_in_dribs(job):
    for count, nodes in [(2, 6), (1, 7), (2, 9)]:
        say(f"$ bellows add JOB --nodes {count}")
        mark = job.events.mark()
        job.add(count)
        await_commit(job, mark, nodes)
        let_run(job, 3)


def give_back(job):
    say("$ bellows release JOB --any 6 --wait")
    mark = job.events.mark()
    job.release(any=6)
    await_commit(job, mark, 3)


def crash_in_mid_move(job):
    status = job.status()
    victim = next(node for node in status["nodes"] if node["name"] != status["coordinator"])
    say("$ bellows add JOB --nodes 2")
    mark = job.events.mark()
    job.add(2)
    job.events.wait("resize_begin", after=mark)
    say(f"$ kill -9 {victim['pid']}    # {victim['name']}, whose tiles are on the move")
    os.kill(victim["pid"], signal.SIGKILL)
    assert job.events.wait("rollback", after=mark)["source"] == "memory"
    job.events.wait("step", after=mark, nodes=4)


def summarise(job):
    """The longest superstep at each size, beside the usual one, up to the crash."""
    crash = job.events.wait("lost")["t"]
    steps = job.events.all("step", t=lambda t: t < crash)
    times = {}
    for before, event in zip(steps, steps[1:]):
        times.setdefault(event["nodes"], []).append(event["t"] - before["t"])
    say("\nSupersteps before the crash:  nodes  median  longest")
    for nodes, seconds in times.items():
        say(f"{nodes:35}  {statistics.median(seconds):4.2f} s   {max(seconds):4.2f} s")
    say("(Before a shrink commits, those that stay already compute their new share.)")


def play(job):
    say("$ bellows run JOB --nodes 4 -- " + " ".join(KESTREL.command(STEPS, pace=PACE)))
    job.run(4, KESTREL.command(STEPS, pace=PACE))
    narrator = threading.Thread(
        target=narrate, args=[job.spawn("events", follow=True)], daemon=True
    )
    narrator.start()
    job.events.wait("step", step=6)
    grow_in_dribs(job)
    let_run(job, 8)
    give_back(job)
    let_run(job, 4)
    crash_in_mid_move(job)
    job.digest()
    narrator.join()
    summarise(job)
    return KESTREL.command(STEPS)


if __name__ == "__main__":
    tell(play, "grown, shrunk and crashed")
