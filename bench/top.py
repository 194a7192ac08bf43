#!/usr/bin/python3
"""Times `bellows top` on forty real jobs, of which some are dead and some are paused, and then with
the disk of ten others hung. Prints a line of JSON for each case. See docs/cluster.md."""

import collections
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BIN = Path(__file__).resolve().parent.parent / "build" / "bin"
JOBS, DEAD, PAUSED = 40, 5, 5
RUNS = 10
PATIENCE_S = 300


def states(folder: Path, env: dict[str, str]) -> dict[str, int]:
    seen = subprocess.check_output([BIN / "bellows", "top", "--json", folder], env=env)
    return collections.Counter(job["state"] for job in json.loads(seen)["jobs"])


def wait_for(folder: Path, env: dict[str, str], wanted: dict[str, int]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while (seen := states(folder, env)) != wanted:
        if time.monotonic() > deadline:
            sys.exit(f"the jobs are {seen}, and not {wanted}")
        time.sleep(1)


def measure(case: str, folder: Path, env: dict[str, str]) -> None:
    times = []
    for _ in range(RUNS):
        began = time.monotonic()
        seen = states(folder, env)
        times.append(round(time.monotonic() - began, 3))
    print(json.dumps({"case": case, "states": seen, "seconds": sorted(times)}), flush=True)


def start(job: Path, env: dict[str, str]) -> "subprocess.Popen[bytes]":
    program = [str(BIN / "gauntlet"), "--steps=1000000", "--pace=1"]
    command = [str(BIN / "bellows"), "run", str(job), "--nodes=1", "--threads=1", "--", *program]
    return subprocess.Popen(command, env=env, stdout=subprocess.DEVNULL)


def pause(job: Path) -> None:
    status = json.loads(subprocess.check_output([BIN / "bellows", "status", job, "--json"]))
    os.kill(status["nodes"][0]["pid"], signal.SIGSTOP)


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        env = dict(os.environ, BELLOWS_BOARD=str(folder / "board"))
        jobs = [folder / f"job{number:02}" for number in range(JOBS)]
        runners = [start(job, env) for job in jobs]
        try:
            wait_for(folder, env, {"running": JOBS})
            measure("all run", folder, env)
            for runner in runners[:DEAD]:
                runner.kill()
            for job in jobs[DEAD : DEAD + PAUSED]:
                pause(job)
            wait_for(folder, env, {"running": JOBS - DEAD - PAUSED, "silent": DEAD + PAUSED})
            measure("dead and paused", folder, env)
            (folder / "fault").write_text(f"open hang {folder}/job3")
            hung = {
                "LD_PRELOAD": str(BIN / "libflaky_disk.so"),
                "FLAKY_DISK": str(folder / "fault"),
            }
            measure("and hung disks", folder, {**env, **hung})
        finally:
            for runner in runners:
                runner.kill()
                runner.wait()
            time.sleep(2)  # For their nodes and ledgers to follow.


if __name__ == "__main__":
    main()
