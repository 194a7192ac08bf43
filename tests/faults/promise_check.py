#!/usr/bin/python3
"""Plays scenes that a campaign never draws, and judges each strictly against PROMISES.md.

The scenes take turns, each round with the next seed. A seed fixes what is drawn, but not how the
processes race. Playing needs root.
"""

import argparse
import itertools
import os
import random
import re
import shutil
import subprocess
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import strict
from rig.job import Job
from rig.network import why_no_namespaces
from rig.processes import spawn
from rig.programs import PROGRAMS, ROOT, Program
from scenes import SCENES

CRASH = re.compile(r".*(broken invariant|terminate called).*")


def play(name, seed, folder, line=None):
    kind, draw = SCENES[name], random.Random(f"site {seed}")
    site = {"failure_timeout": kind.failure_timeout, "can_sicken": kind.can_sicken}
    program, mbit = kind.program(draw), draw.choice(kind.links)
    program = PROGRAMS.get(line, Program(line, can_pace=False)) if line else program
    job = Job(folder, program, pace=draw.choice(kind.paces), mbit=mbit, **site)
    scene = kind(job, seed)
    try:
        scene.play()
    except Exception as error:
        traceback.print_exc()
        job.notes.add("gave_up", what=f"the round: {error!r}")
    finally:
        scene.abandon()
        if (job.path / "logs").exists():
            shutil.copytree(job.path / "logs", folder / "logs")
        job.close()
        note_crashes(job)
        for bulky in (folder / "scratch", job.path):
            shutil.rmtree(bulky, ignore_errors=True)


def note_crashes(job):
    for log in job.folder.rglob("*.log"):
        for found in CRASH.finditer(log.read_text(errors="replace")):
            job.notes.add("crash", log=log.name, line=found[0])


def play_apart(name, seed, options):
    """In a process of its own, so that one round's clients never wait for another's."""
    folder = options.out / f"{name}-{seed}"
    folder.mkdir(parents=True)
    line = [sys.executable, __file__, "--here", "--scenes", name, "--seed", seed, "--out", folder]
    line += ["--program", options.program] if options.program else []
    with (folder / "scene.txt").open("w") as said:
        spawn(line, stdout=said, stderr=subprocess.STDOUT).wait()
    return folder / "record.jsonl"


def judge(path):
    """Prints a record's breaches, and returns the promises that it broke."""
    record = strict.Record(strict.read(path))
    breaches = strict.judge(record)
    if not record.of["history"]:
        breaches.append(("HANG", "the record was never closed"))
    lines = [f"{path}: {promise}: {text}" for promise, text in breaches]
    print("\n".join(lines) or f"{path}: no breach", flush=True)
    return {promise for promise, _ in breaches}


def play_all(options):
    """Returns the promises that each round broke."""
    until = time.monotonic() + 60 * options.minutes

    def one(name, seed):
        return judge(play_apart(name, seed, options)) if time.monotonic() < until else None

    seeds = range(options.seed, options.seed + (options.rounds or len(options.scenes)))
    with ThreadPoolExecutor(options.jobs) as pool:
        verdicts = pool.map(one, itertools.cycle(options.scenes), seeds)
        return [broken for broken in verdicts if broken is not None]


def parse_options():
    usual = [name for name, scene in SCENES.items() if not scene.needs_the_machine]
    listing = "\n".join(f"  {name:11}{scene.__doc__}" for name, scene in SCENES.items())
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog=f"scenes:\n{listing}",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("--seed", type=int, default=1, help="of the first round")
    add("--scenes", nargs="+", choices=SCENES, default=usual, metavar="SCENE")
    add("--program", help="another: a name in rig/programs.py, or 'kestrel --steps {steps}'")
    add("--rounds", type=int, help="default: one of each scene")
    add("--minutes", type=float, default=float("inf"), help="begin no round after so long")
    add("--jobs", type=int, default=4, help="rounds at once")
    add("--out", type=Path, default=ROOT / "out" / time.strftime("promises/%F-%H%M%S"))
    add("--judge", nargs="+", metavar="RECORD", help="only judge these, which may be a campaign's")
    add("--here", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.judge and (why := why_no_namespaces()):
        parser.error(why)
    options.out = options.out.resolve()
    return options


def main():
    options = parse_options()
    if options.here:
        play(options.scenes[0], options.seed, options.out, options.program)
        sys.stderr.flush()
        os._exit(0)  # A round that was given up may have left threads that wait.
    verdicts = [*map(judge, options.judge)] if options.judge else play_all(options)
    rounds = Counter(promise for broken in verdicts for promise in broken)
    print(f"{sum(map(bool, verdicts))} of {len(verdicts)} rounds broke a promise")
    for promise, count in sorted(rounds.items()):
        print(f"  {promise}: {count}")
    return 1 if rounds else 0


if __name__ == "__main__":
    sys.exit(main())
