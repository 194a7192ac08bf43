#!/usr/bin/python3
"""What the runtime costs a job at rest. Each figure is held against a limit that is measured just
before it, on the same cores, with real compute and encryption. Every answer is checked. The lines
are those of bench/results. See bench/README.md."""

import argparse
import tempfile
from pathlib import Path

from limits.compute import (
    kestrel_forward,
    kestrel_longer,
    large_faces,
    light_stencil,
    many_threads,
    small_messages,
    tile_cost,
)
from limits.rig import Rig, Setup
from limits.twins import elastic_twin, flow_twin, multigrid_twin, pic_twin, rtm_twin

ROOT = Path(__file__).resolve().parents[1]
SCENARIOS = {
    each.__name__.replace("_", "-"): each
    for each in (
        kestrel_forward,
        kestrel_longer,
        light_stencil,
        small_messages,
        large_faces,
        tile_cost,
        flow_twin,
        elastic_twin,
        rtm_twin,
        multigrid_twin,
        pic_twin,
        many_threads,
    )
}


def run(names, binaries, before=None, saves=True, one_host=False):
    setups = [Setup("now", binaries.resolve(), saves, one_host)]
    if before:
        setups.append(Setup("before", before.resolve(), saves, one_host))
    with tempfile.TemporaryDirectory() as folder:
        for name in names:
            for line in SCENARIOS[name](Rig(binaries.resolve(), Path(folder), setups)):
                print(name, line, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("names", nargs="+", choices=SCENARIOS)
    add("--bin", type=Path, default=ROOT / "build/bin", metavar="DIR")
    add("--before", type=Path, metavar="DIR", help="another build's programs, to run alternately")
    add("--no-saves", action="store_true", help="instead of the default")
    add("--one-host", action="store_true", help="nodes share memory, as on a real machine")
    add("--repeats", type=int, default=1)
    asked = parser.parse_args()
    run(asked.names * asked.repeats, asked.bin, asked.before, not asked.no_saves, asked.one_host)


if __name__ == "__main__":
    main()
