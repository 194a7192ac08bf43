"""A new job under Slurm should not hold its machines for one that it can never have."""

import time
from pathlib import Path

import pytest
from harness import GAUNTLET, Job, slurm, wait_until
from harness.known import still_open


@still_open("a-new-job-waits-for-a-sick-machine.md")
def test_a_new_job_starts_without_a_machine_whose_node_cannot_join(
    job: Job, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    prolog = tmp_path / "prolog"
    prolog.write_text('#!/bin/sh\n[ "$SLURMD_NODENAME" != n3 -o -z "$SLURM_STEP_ID" ]\n')
    prolog.chmod(0o755)
    monkeypatch.setattr(slurm, "_CONFIG", f"{slurm._CONFIG}TaskProlog={prolog}\n")
    with slurm.Slurm(3):
        job.command("submit", "--", *GAUNTLET.command(pace=0.4), nodes=3)
        job.events.wait("joined")
        deadline = time.monotonic() + 60
        wait_until(lambda: job.events.all("step") or time.monotonic() > deadline, "a verdict")
        if not job.events.all("step"):
            pytest.fail("two machines idle, and the job has not started")


@still_open("one-allocation-ends-with-its-first-machine.md")
def test_one_allocation_is_replaced_if_its_first_machine_goes_down(job: Job) -> None:
    with slurm.Slurm(3) as cluster:
        job.command("submit", "--together", "--", *GAUNTLET.command(pace=0.4), nodes=2)
        job.wait_steady(2)
        core = min(cluster.queue("-t", "R"))
        first = cluster.show(core)["BatchHost"]
        cluster.run("scontrol", "update", f"NodeName={first}", "State=DOWN", "Reason=repair")
        deadline = time.monotonic() + 90
        wait_until(lambda: not cluster.queue() or time.monotonic() > deadline, "a verdict")
        if not cluster.queue():
            pytest.fail("the queue is empty, and the job has not finished")
