#!/usr/bin/python3
"""Runs the fuzz targets of tests/fuzz. Their corpora stay in build-fuzz/corpus between runs."""

import argparse
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BUILD = ROOT / "build-fuzz"
SOURCES = ROOT / "tests" / "fuzz"


def fuzz(name, runs):
    """Says whether the target found nothing. Inputs that once failed are tried first."""
    corpus = BUILD / "corpus" / name
    corpus.mkdir(parents=True, exist_ok=True)
    command = [
        BUILD / "bin" / f"fuzz_{name}",
        f"-runs={runs}",
        "-seed=1",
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
        print(f"{name}: FAILED. Keep the input in tests/fuzz/regressions/{name}/.", flush=True)
        return False
    seconds = time.monotonic() - began
    print(f"{name}: {int(done[1]):,} inputs, {done[2]} edges, {seconds:.0f} s", flush=True)
    return True


def main():
    targets = sorted(path.name.removesuffix("_fuzz.cpp") for path in SOURCES.glob("*_fuzz.cpp"))
    parser = argparse.ArgumentParser(prog="./run fuzz", description=__doc__)
    parser.add_argument("targets", nargs="*", default=targets, help=", ".join(targets))
    parser.add_argument("--runs", type=int, default=1_000_000, help="inputs for each target")
    parser.add_argument("--jobs", type=int, default=1, help="targets to run at once")
    options = parser.parse_args()
    if unknown := set(options.targets) - set(targets):
        parser.error(f"no such target: {', '.join(unknown)}")
    with ThreadPoolExecutor(options.jobs) as pool:
        passed = list(pool.map(lambda name: fuzz(name, options.runs), options.targets))
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
