#!/usr/bin/python3
"""Runs the fuzz targets of tests/fuzz. Their corpora stay in build-fuzz/corpus between runs."""

import argparse
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BUILD = ROOT / "build-fuzz"
SOURCES = ROOT / "tests" / "fuzz"
# Inputs for one process. A target's batches share its corpus, and run side by side.
BATCH = 250_000


@dataclass
class Batch:
    inputs: int
    edges: int
    seconds: float


def fuzz(name, runs, seed):
    """Gives None if the target found something. Inputs that once failed are tried first."""
    corpus = BUILD / "corpus" / name
    corpus.mkdir(parents=True, exist_ok=True)
    command = [
        BUILD / "bin" / f"fuzz_{name}",
        f"-runs={runs}",
        f"-seed={seed}",
        "-timeout=25",
        f"-artifact_prefix={BUILD}/{name}-",
        corpus,
        *SOURCES.glob(f"regressions/{name}"),
    ]
    began = time.monotonic()
    result = subprocess.run(
        command,
        env={**os.environ, "BELLOWS_FUZZ_CORPUS": str(corpus)},
        stderr=subprocess.PIPE,
        text=True,
        errors="replace",
    )
    done = re.search(r"#(\d+)\s+DONE\s+cov: (\d+)", result.stderr)
    if result.returncode != 0 or not done:
        print("\n".join(result.stderr.splitlines()[-60:]))
        return None
    return Batch(int(done[1]), int(done[2]), time.monotonic() - began)


def report(name, batches):
    """Says whether the target found nothing."""
    if not all(batches):
        print(f"{name}: FAILED. Keep the input in tests/fuzz/regressions/{name}/.", flush=True)
        return False
    inputs = sum(batch.inputs for batch in batches)
    edges = max(batch.edges for batch in batches)
    seconds = sum(batch.seconds for batch in batches)
    print(f"{name}: {inputs:,} inputs, {edges} edges, {seconds:.0f} core-seconds", flush=True)
    return True


def main():
    targets = sorted(path.name.removesuffix("_fuzz.cpp") for path in SOURCES.glob("*_fuzz.cpp"))
    parser = argparse.ArgumentParser(prog="./run fuzz", description=__doc__)
    parser.add_argument("targets", nargs="*", default=targets, help=", ".join(targets))
    parser.add_argument("--runs", type=int, default=1_000_000, help="inputs for each target")
    parser.add_argument("--jobs", type=int, default=1, help="cores to use")
    options = parser.parse_args()
    if unknown := set(options.targets) - set(targets):
        parser.error(f"no such target: {', '.join(unknown)}")
    sizes = [min(BATCH, options.runs - done) for done in range(0, options.runs, BATCH)]
    with ThreadPoolExecutor(options.jobs) as pool:
        started = {
            name: [pool.submit(fuzz, name, size, seed) for seed, size in enumerate(sizes, 1)]
            for name in options.targets
        }
        passed = [report(name, [b.result() for b in batches]) for name, batches in started.items()]
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
