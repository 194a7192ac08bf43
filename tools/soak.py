#!/usr/bin/python3
"""Resizes one job again and again, and checks that its long-lived processes do not grow."""

import argparse
import json
import os
import random
import re
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "e2e"))
from harness import Job, Workload, bring_to_an_end, children_of, wait_until  # noqa: E402

WORKLOAD = Workload("gauntlet --grid 24,18,16 --steps {steps}")
TILE = "6,6,8"
LASTING = ["n1", "n2", "n3"]
MAX_VISITORS = 4

# How much more the last quarter of the soak may use than the second; the first warms up.
LIMITS = {"mib": 1.0, "descriptors": 2, "threads": 0}
# etcd grows until it holds 6,000 records, which takes longer than the soak (journal/soak.md).
ETCD_MIB = 64


def measure(pid):
    status = Path(f"/proc/{pid}/status").read_text()
    return {
        "mib": int(re.search(r"RssAnon:\s+(\d+)", status)[1]) / 1024,
        "descriptors": len(os.listdir(f"/proc/{pid}/fd")),
        "threads": int(re.search(r"Threads:\s+(\d+)", status)[1]),
    }


def lasting_processes(job):
    status = job.wait_steady(len(LASTING))
    pids = {"bellows run": job.runner.pid}
    for node in status["nodes"]:
        role = " (coordinator)" if node["name"] == status["coordinator"] else ""
        pids[node["name"] + role] = node["pid"]
    (pids["etcd"],) = set(children_of(job.runner.pid)) - set(pids.values())
    return pids


def soak(job, supersteps, resizes, seed):
    """Each round is a grow and a shrink. Gives each process's samples, one for each round."""
    chance = random.Random(seed)
    pids = lasting_processes(job)
    samples = {name: [] for name in pids}
    rounds = (resizes + 1) // 2
    for done in range(1, rounds + 1):
        visitors = job.add(chance.randint(1, MAX_VISITORS))
        job.wait_steady(len(LASTING) + len(visitors))
        job.wait_status(lambda now: now["step"] >= supersteps * (done - 0.5) / rounds, "supersteps")
        job.release(*visitors)
        job.wait_status(lambda now: now["step"] >= supersteps * done / rounds, "supersteps")
        wait_until(lambda: job.status()["resize"] is None, "the job to settle")
        for name, pid in pids.items():
            samples[name].append(measure(pid))
        if done % 25 == 0:
            print(f"round {done} of {rounds}, step {job.status()['step']}", flush=True)
    return samples


def judge(samples):
    """Prints the median of each quarter, and gives what grew."""
    grown = []
    print(f"\n{'':18}" + "".join(f"{measure + ' by quarter':>28}" for measure in LIMITS))
    for name, series in samples.items():
        parts = [series[len(series) * i // 4 : len(series) * (i + 1) // 4] for i in range(4)]
        line = f"{name:18}"
        for key, limit in LIMITS.items():
            medians = [statistics.median(sample[key] for sample in part) for part in parts]
            line += f"{' '.join(f'{round(median, 1):5g}' for median in medians):>28}"
            if name == "etcd":
                most = {"mib": ETCD_MIB, "descriptors": medians[1] + limit}.get(key, medians[3])
            else:
                most = medians[1] + limit
            if medians[3] > most:
                grown.append(f"{key} of {name}")
        print(line)
    return grown


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--supersteps", type=int, default=100_000, help="at least so many")
    parser.add_argument("--resizes", type=int, default=500, help="at least so many, committed")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--out", type=Path, default=Path("out/soak"), help="for samples and report")
    return parser.parse_args()


def main():
    options = parse_arguments()
    options.out.mkdir(parents=True, exist_ok=True)
    began = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="bellows-soak-") as folder:
        with Job(Path(folder) / "soak") as job, Job(Path(folder) / "fixed") as fixed:
            job.run(len(LASTING), WORKLOAD.command(), tile=TILE, checkpoint_every=10)
            samples = soak(job, options.supersteps, options.resizes, options.seed)
            (options.out / "samples.json").write_text(json.dumps(samples))
            problems = judge(samples)
            commits, losses = len(job.events.all("resize_commit")), len(job.events.all("lost"))
            print(
                f"\n{job.status()['step']} supersteps, {commits} committed resizes and {losses} "
                f"losses in {time.monotonic() - began:.0f} s. Checking the digest...",
                flush=True,
            )
            fixed.run(1, bring_to_an_end(job, WORKLOAD), tile=TILE)
            if job.digest() != fixed.digest(timeout=3600):
                problems.append("the digest")
            job.command("report", options.out / "report.html")
    problems += ["too few resizes"] * (commits < options.resizes) + ["lost nodes"] * (losses > 0)
    if problems:
        sys.exit(f"Failed: {', '.join(problems)}.")
    print(f"Nothing grew, and the digest is right. The samples and a report are in {options.out}.")


if __name__ == "__main__":
    main()
