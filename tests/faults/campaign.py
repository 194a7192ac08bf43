#!/usr/bin/python3
"""Random faults under load, amid overlapping grows and releases, judged on every promise.

A campaign is a series of rounds, each a job of its own with the next seed. A seed fixes what is
drawn, but not how the processes race.
"""

import argparse
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checker import TIMED_PROMISES, Record, judge
from checker.figures import describe, figures_of
from rig.clocks import why_no_wrong_clocks
from rig.job import Job
from rig.network import why_no_namespaces
from rig.programs import ROOT
from rig.lying import LyingStorm
from rig.rough import RoughStorm
from rig.sick import SickStorm
from rig.storm import SITES, Storm

FAULTS_A_ROUND = 20
# A job retires only a few nodes in a short time.
FAULTS_A_SICK_ROUND = 5
# Adding to these would change what the seeds in the journal stand for.
IN_TURN = ("kestrel", "gauntlet", "converge")
SICK_STORMS = {"reef": SickStorm, "marsh": LyingStorm}


def storm_for(job, seed, options):
    if options.sick:
        return SICK_STORMS[options.program](job, seed, options.only)
    return (RoughStorm if options.rough else Storm)(job, seed)


def play(seed, faults, program, options):
    """Returns the round's record, and the promises that it broke."""
    folder = options.out / f"{program}-{seed}"
    shutil.rmtree(folder, ignore_errors=True)
    site = SITES[program] | ({"mbit": None} if options.loopback else {})
    job = Job(folder, program, **site, clocks_differ=options.rough, can_sicken=options.sick)
    breaches = []
    try:
        storm_for(job, seed, options).blow(faults)
        job.finish()
    except AssertionError as error:
        breaches.append(f"the round stopped: {error}")
    finally:
        job.close()
    record = Record.load(job.notes.path)
    breaches += judge(record)
    late = judge(record, TIMED_PROMISES)
    breaches += late if options.timed else []
    lines = [f"{folder}: {'BROKEN' if breaches else 'kept every promise'}", *breaches[:8]]
    print("\n    ".join(lines + [f"(not judged) {line}" for line in late if not options.timed]))
    if not breaches:
        shutil.rmtree(job.path / "checkpoints", ignore_errors=True)
    return figures_of(record), breaches


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="of the first round")
    parser.add_argument("--faults", type=int, default=500)
    parser.add_argument("--program", choices=SITES, help="default: three in turn, by seed")
    parser.add_argument("--jobs", type=int, default=4, help="rounds at once")
    parser.add_argument("--timed", action="store_true", help="judge stalls and recovery times too")
    site = parser.add_mutually_exclusive_group()
    site.add_argument("--loopback", action="store_true", help="no root, and no network faults")
    site.add_argument("--rough", action="store_true", help="racks, loss, wrong clocks, bad disks")
    parser.add_argument("--sick", action="store_true", help="nodes that live but misbehave")
    parser.add_argument("--only", nargs="+", metavar="KIND", help="with --sick: see rig/sick.py")
    parser.add_argument(
        "--out", type=Path, default=ROOT / "out" / time.strftime("faults/%F-%H%M%S")
    )
    options = parser.parse_args()
    if not options.loopback and (why := why_no_namespaces()):
        parser.error(f"{why}; or give --loopback")
    if options.rough and (why := why_no_wrong_clocks()):
        parser.error(f"--rough {why}")
    if options.sick and (options.rough or (options.program or "reef") not in SICK_STORMS):
        parser.error("--sick needs the program reef or marsh, and does not go with --rough")
    options.program = options.program or ("reef" if options.sick else None)
    options.out = options.out.resolve()
    return options


def main():
    options = parse_options()
    sys.stdout.reconfigure(line_buffering=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        rounds, size = [], FAULTS_A_SICK_ROUND if options.sick else FAULTS_A_ROUND
        for seed, done in enumerate(range(0, options.faults, size), options.seed):
            faults = min(size, options.faults - done)
            program = options.program or IN_TURN[seed % len(IN_TURN)]
            rounds.append(pool.submit(play, seed, faults, program, options))
    figures, breaches = zip(*(played.result() for played in rounds))
    print(*describe(figures), sep="\n")
    print(f"{sum(map(bool, breaches))} of {len(rounds)} rounds broke a promise")
    return 1 if any(breaches) else 0


if __name__ == "__main__":
    sys.exit(main())
