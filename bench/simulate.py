#!/usr/bin/python3
"""Plays stories in the simulator; writes JSON, a table and the growth plot. See docs/scale.md."""

import argparse
import json
import math
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import growth, scenario

ROOT = Path(__file__).resolve().parent.parent
TESTBED = ["grow", "dribs", "shrink", "deep", "story", "story-deep", "thousand"]
CELL_BYTES = 20
LARGEST = {"tiles": 250_000, "rest_steps": 2}

# On the assumed hardware, with 6 TB: the defaults of tests/scale/story.hpp.
TARGET = {
    "6tb-doubling": {"acts": [{"grant": 256, "over_s": 1}, {"release": 200}]},
    "6tb-story": {"acts": [{"grant": 214, "over_s": 90, "crash_after_s": 45}, {"release": 200}]},
    "6tb-deep": {"acts": [{"release": 200}]},
}
FULL = {
    "2400-grow": LARGEST | {"nodes": 1200, "acts": [{"grant": 1200, "over_s": 1}]},
    "2400-reclaim": LARGEST | {"nodes": 2400, "acts": [{"release": 1000}]},
    "2400-ragged": LARGEST
    | {"nodes": 1800, "acts": [{"grant": 600, "over_s": 20}, {"sigterm": 400, "over_s": 1}]},
    "2400-crash": LARGEST | {"nodes": 2400, "acts": [{"crash_after_s": 0}]},
}
COLUMNS = {
    "stall_s": "Stall (s)",
    "strict_stall_s": "Strict stall (s)",
    "in_use_s": "In use (s)",
    "release_s": "Released (s)",
    "recovery_s": "Recovery (s)",
    "resizes": "Resizes",
}


def tiles_in(real):
    """Left to itself, the runtime cuts the benchmark's cube into tiles of about 1 MiB."""
    if not real.tile:
        return real.state_mib()
    side = (real.state_mib() * scenario.MIB / CELL_BYTES) ** (1 / 3)
    return math.prod(math.ceil(side / int(extent)) for extent in real.tile.split(","))


def story_of(real):
    """A testbed scenario, as the simulator's."""
    acts = [
        {
            "grant": resize.grant,
            "release": resize.release,
            "over_s": resize.over_s,
            "crash_after_s": -1 if resize.crash_after_s is None else resize.crash_after_s,
        }
        for resize in real.resizes
    ]
    return {
        "nodes": real.nodes,
        "tiles": tiles_in(real),
        "state_bytes": real.state_mib() * scenario.MIB,
        "superstep_s": real.superstep_s,
        "link_mbit": real.link_mbit,
        "plan_s": 0.05,
        "acts": acts,
    }


def suites():
    testbed = {real.name: story_of(real) for real in scenario.load_all() if real.name in TESTBED}
    return {"testbed": testbed, "target": TARGET, "full": FULL, "growth": growth.stories()}


def play(program, story, path):
    # The nodes' memory is touched all over, and huge pages make that much faster.
    environment = os.environ | {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
    done = subprocess.run([program, json.dumps(story)], stdout=subprocess.PIPE, env=environment)
    figures = json.loads(done.stdout or '{"failure": "the simulator crashed"}')
    path.write_text(json.dumps(figures, indent=1))
    print(f"{path.stem}: {figures['failure'] or 'done'}", file=sys.stderr)
    return not figures["failure"]


def table(played, measured):
    """Each figure has the real run's after it, in brackets, if there is one."""
    lines = [["Story", "Nodes", *COLUMNS.values()], ["---"] * (2 + len(COLUMNS))]
    for name, figures in played.items():
        real = [row["figures"] for row in measured if row["scenario"] == name]
        rest = figures.get("rest")
        for index, act in enumerate(figures.get("acts", [])):
            beside = real[index] if index < len(real) else {}
            cells = [
                (f"{act[key]:.3g}" if key in act else "")
                + (f" ({beside[key]:.3g})" if key in beside else "")
                for key in COLUMNS
            ]
            lines.append([name, f"{rest['nodes']} to {act['rest']['nodes']}", *cells])
            rest = act["rest"]
    return "".join(f"| {' | '.join(line)} |\n" for line in lines)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("names", nargs="*", metavar="NAME", help=f"stories, or suites: {', '.join(suites())}")
    add("--program", type=Path, default=ROOT / "build/bin/bellows-story")
    add("--out", type=Path, default=ROOT / "out/simulated", help="earlier results here are kept")
    add("--jobs", type=int, default=os.cpu_count())
    add("--beside", type=Path, nargs="+", default=[], help="results.json of real runs, to compare")
    add("--idle", type=Path, default=ROOT / "bench/results/idle.txt", help="from bench/idle.py")
    add("--plot", type=Path, default=ROOT / "docs/growth.png")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    known = {name: (suite, story) for suite, all in suites().items() for name, story in all.items()}
    if unknown := set(arguments.names) - set(known) - set(suites()):
        sys.exit(f"no such story or suite: {', '.join(unknown)}")
    arguments.out.mkdir(parents=True, exist_ok=True)
    paths = {name: arguments.out / f"{name}.json" for name in known}
    with ThreadPoolExecutor(arguments.jobs) as pool:
        runs = [
            pool.submit(play, arguments.program, story, paths[name])
            for name, (suite, story) in known.items()
            if {name, suite} & set(arguments.names)
        ]

    played = {name: json.loads(path.read_text()) for name, path in paths.items() if path.exists()}
    sizes = [played.pop(name) for name in growth.stories() if name in played]
    if sizes:
        idle = map(json.loads, arguments.idle.read_text().splitlines())
        growth.draw([figures for figures in sizes if not figures["failure"]], idle, arguments.plot)
    measured = [row for path in arguments.beside for row in json.loads(path.read_text())]
    print(table(played, [row for row in measured if row["method"] == "shadows"]))
    return 0 if all(run.result() for run in runs) else 1


if __name__ == "__main__":
    sys.exit(main())
