"""Where a job can miss a fault, the remedy that docs/limits.md gives must find it."""

import os
import subprocess

import pytest
from harness import program, wait_until


@pytest.mark.parametrize("fault", ["odd_once", "odd_here"])
def test_a_second_run_shows_a_processors_error_that_no_audit_met(job, reference, fault):
    command = program("fickle", "--steps", 20)
    job.create(2, command, tile="16,16", no_balancing=True)
    job.ledger()
    for name in "ab":  # Whichever owns the first tile errs: in one superstep, or in all.
        job.node(name, env={"FICKLE": fault})
    wait_until(lambda: job.events.all("finished") or job.events.all("failed"), "the job to end")
    if failed := job.events.all("failed"):
        assert "in doubt" in failed[0]["why"]
    else:
        assert job.digest() != reference(command, tile="16,16")


@pytest.mark.parametrize("slip", ["rare-deep", "rare-write-between-changes"])
def test_check_mode_finds_a_stray_access_in_a_single_superstep(slip):
    environment = {**os.environ, "BELLOWS_TILE": "16,16", "BELLOWS_CHECK": "1"}
    command = program("slipper", slip, 120)
    checked = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert checked.returncode == 1
    assert "superstep 107" in checked.stderr and "'kind'" in checked.stderr
