#!/usr/bin/python3
"""Runs the same seeds in build/bin/bellows-sim and in the simulator of another commit, and names
those whose events came at other times. A refactoring of the protocol must leave them all alone."""

import argparse
import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]

# Each mix of faults, and how many of its seeds are run. Default seeds alone reach only 84% of the
# protocol's lines.
MIXES = {
    "": 1000,
    "--weather calm": 200,
    "--weather newcomers": 200,
    "--weather storm --failing-disk --followed": 300,
    "--weather rough --sick-nodes": 300,
    "--weather storm --slow-store --nodes 6": 200,
    "--wrong-node": 400,
    "--short-steps": 200,
    "--frames --snapshots": 300,
    "--long-iterations --weather storm": 200,
    "--weather rough --last-copy --refusals --lasting-full-disk": 300,
    "--weather rough --last-copy --lasting-sickness": 100,
    "--stream": 100,
    "--deep-drains --weather storm --last-copy": 100,
    "--open-orders": 100,
    "--members --skewing": 100,
}


def build_simulator(commit: str, jobs: int) -> Path:
    name = subprocess.check_output(["git", "rev-parse", "--short", commit], cwd=ROOT, text=True)
    source = ROOT / "build-compare" / name.strip()
    if not source.exists():
        archive = subprocess.check_output(["git", "archive", commit], cwd=ROOT)
        source.mkdir(parents=True)
        subprocess.run(["tar", "-x"], input=archive, cwd=source, check=True)
    for command in "cmake --preset release", f"ninja -C build -j {jobs} bellows-sim":
        subprocess.run(command.split(), cwd=source, check=True, stdout=subprocess.DEVNULL)
    return source / "build/bin/bellows-sim"


def fingerprints(simulator: Path, mix: str, seeds: int, jobs: int) -> dict[int, str]:
    """A seed that crashes has none."""
    options = f"{mix} --seeds 1..{seeds} --most-failures {seeds} --jobs {jobs} --fingerprints"
    output = subprocess.run([simulator, *options.split()], stdout=subprocess.PIPE, text=True).stdout
    found = re.findall(r"^fingerprint (\d+) (\w+)$", output, re.MULTILINE)
    if not found:
        sys.exit(f"{simulator} printed no fingerprints; compare with a later commit")
    return {int(seed): fingerprint for seed, fingerprint in found}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("base", help="a commit")
    parser.add_argument("--jobs", type=int, default=8)
    options = parser.parse_args()
    simulators = build_simulator(options.base, options.jobs), ROOT / "build/bin/bellows-sim"
    differences = 0
    for mix, seeds in MIXES.items():
        old, new = (fingerprints(one, mix, seeds, options.jobs) for one in simulators)
        changed = [seed for seed in range(1, seeds + 1) if old.get(seed) != new.get(seed)]
        if changed:
            print(f"{len(changed)} differ, such as: bellows-sim {mix} --seed {changed[0]} -v")
        differences += len(changed)
    print(f"{differences} of {sum(MIXES.values())} runs differ from those of {options.base}")
    return 1 if differences else 0


if __name__ == "__main__":
    sys.exit(main())
