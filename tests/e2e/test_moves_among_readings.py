"""Tiles move while the loop reads cells, in supersteps that run none of the program's code."""

import os
import subprocess

import pytest
from harness import program

TILE = "16,16"


def right_digest():
    env = os.environ | {"BELLOWS_TILE": TILE}
    return subprocess.check_output(program("sounder", "/"), env=env, text=True).split()[-1]


def start_reading(job, cue, environments):
    """The next kernel comes once `cue` exists, or in a minute."""
    job.create(
        len(environments), program("sounder", cue), tile=TILE, no_balancing=True, unchecked=cue
    )
    job.ledger()
    for name, env in environments.items():
        job.node(name, env=env)
    job.events.wait("output", text="iteration 1")


@pytest.mark.parametrize("is_wrong", [False, True])
def test_a_leaver_whose_drain_meets_no_kernel_checks_itself(job, tmp_path, is_wrong):
    cue = tmp_path / "cue"
    start_reading(
        job, cue, {"a": None, "b": None, "c": {"SOUNDER_TURNS": "1"} if is_wrong else None}
    )
    job.attempt("release", names="c", wait=True)
    cue.touch()
    for node in job.nodes.values():
        node.wait()
    if is_wrong:
        assert "different" in job.status()["outcome"]
    else:
        assert job.digest() == right_digest()


def test_a_newcomer_gets_no_tiles_before_it_has_matched_in_a_kernel(job, tmp_path):
    cue = tmp_path / "cue"
    start_reading(job, cue, {"a": None, "b": None})
    job.node("c", env={"SOUNDER_TURNS": "0"})
    job.events.wait("resize_begin")
    step = job.status()["step"]
    job.wait_status(lambda status: status["step"] > step + 10, "ten more readings")
    assert not job.events.all("resize_commit")
    cue.touch()
    assert job.digest() == right_digest()
