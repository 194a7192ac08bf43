"""Runs a different program for each seed, on real nodes that come, go and die, and compares its
output with the same computation on whole arrays. It is too long for the suite.

Usage: medleys.py FIRST_SEED LAST_SEED FOLDER [swarm]. A failed seed's job is left in FOLDER.
With `swarm`, the programs have particles.
"""

import itertools
import random
import shutil
import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path

from harness import Job, program

STORM_S = 8


def lines_of(*arguments):
    return subprocess.check_output(program(*arguments), text=True).splitlines()


def output_in(events):
    """An amended program emits anew what follows its checkpoint."""
    output = []
    for event in events:
        if event["event"] == "output":
            output.append(event)
        elif event["event"] == "amended":
            output = [line for line in output if line["step"] <= event["step"]]
    return [line["text"] for line in output]


def storm(job, dice):
    names = (f"m{number}" for number in itertools.count())
    memory = dice.choice([None, None, "48M"])
    staying = []

    def add(memory=memory):
        staying.append(job.node(next(names), threads=dice.randint(1, 4), memory=memory))

    def take(how):
        staying.pop(dice.randrange(len(staying))).signal(how)

    add(None), add(None)  # The largest grids would not fit on two small nodes.
    job.events.wait("step")
    until = time.monotonic() + STORM_S
    while time.monotonic() < until:
        time.sleep(dice.uniform(0, 1.2))
        if len(staying) < dice.randint(3, 6):
            add()
        else:
            take(dice.choice([signal.SIGTERM, signal.SIGTERM, signal.SIGKILL]))
        if dice.random() < 0.1:
            job.attempt("checkpoint")


def play(job, seed, name):
    dice = random.Random(seed)
    most_nodes = dice.choice([2, 8, 32])
    tile = dice.choice([None, "30,30,30", "20000,200,40"] if seed % 2 else [None])
    tiling = {"tile": tile} if tile else {"max_nodes": most_nodes}
    job.create(
        2,
        program(name, seed, 10**9),
        save_every=dice.choice([None, 1, 5, 23]),
        checkpoint_every=dice.choice([None, 1]),
        failure_timeout=4,
        **tiling,
    )
    job.ledger()
    storm(job, dice)
    job.command("suspend")
    # A program emits at least once in 16 iterations.
    iterations = 20 + max([int(e["text"].split()[0]) for e in job.events.all("output")], default=0)
    for node in job.nodes.values():
        node.kill()
    job.command("amend", "--", *program(name, seed, iterations))
    assert job.run(dice.randint(1, 3), threads=3).wait() == 0, job.runner.stderr

    events = job.events.all()
    assert output_in(events) == lines_of(name, seed, iterations, "plain"), "the output differs"
    # These would be mended by a rollback or an abort, and leave the answer right.
    for event in events:
        why = event.get("why", "")
        assert not any(word in why for word in ("differ", "damaged", "crashed")), why
    for node in job.nodes.values():
        assert node.wait() in (0, -signal.SIGKILL, -signal.SIGTERM), node.stderr
        assert "checksum" not in node.stderr, node.stderr
    kinds = [event["event"] for event in events]
    return {kind: kinds.count(kind) for kind in ("step", "saved", "resize_commit", "rollback")}


def main(first, last, folder, name="medley"):
    failures = 0
    for seed in range(int(first), int(last) + 1):
        try:
            with Job(Path(folder) / str(seed)) as job:
                print(seed, "ok", play(job, seed, name), flush=True)
            shutil.rmtree(job.folder)
        except Exception:
            failures += 1
            print(seed, "FAILED", traceback.format_exc(limit=-2), flush=True)
    return min(failures, 1)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
