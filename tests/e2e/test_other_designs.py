"""The ways of moving tiles that shadows are measured against: exact, and true to their names."""

import os
import signal

import pytest
from harness import GAUNTLET, Workload

# Enough state that a move takes several supersteps on a link said to be slow.
BULKY = Workload("gauntlet --grid 64,64,64 --steps {steps}")


def start_a_slow_move(job, way, direction):
    job.run(3, BULKY.command(pace=0.15), move_by=way, link_mbit=10, no_balancing=True, save_every=0)
    job.events.wait("step")
    job.add(1) if direction == "grow" else job.release(any=1)
    return job.events.wait("resize_begin"), job.events.wait("resize_commit")


@pytest.mark.sanitize
@pytest.mark.parametrize("way", ["shadows", "stopping", "storm", "handover"])
def test_a_grow_and_a_shrink_reach_the_reference_digest(running, assert_exact, way):
    job = running(3, move_by=way)
    job.add(4)
    job.wait_steady(7)
    job.release(any=5)
    job.wait_steady(2)
    assert not job.events.all("rollback")
    assert_exact(job, GAUNTLET)


@pytest.mark.parametrize("direction", ["grow", "shrink"])
def test_stopping_ends_no_superstep_during_a_move(job, direction):
    begin, commit = start_a_slow_move(job, "stopping", direction)
    switch = job.events.wait("step", layout=commit["layout"])
    assert not job.events.all("step", t=lambda t: begin["t"] < t < switch["t"])


@pytest.mark.parametrize("direction", ["grow", "shrink"])
def test_handover_moves_each_tile_after_its_slice_is_in_force(job, direction):
    begin, commit = start_a_slow_move(job, "handover", direction)
    last = job.events.wait("step", layout=commit["layout"])
    slices = job.events.all("slice")
    assert len(slices) >= 3 and slices[-1]["layout"] == commit["layout"]
    assert sum(each["bytes"] for each in slices) == begin["bytes"]
    steps = job.events.all("step", step=lambda step: step <= last["step"])
    assert {each["layout"] for each in slices} <= {step["layout"] for step in steps}
    assert not any(step.get("seed_bytes") for step in steps if step["layout"] < slices[0]["layout"])


@pytest.mark.parametrize("victim", ["giver", "taker"])
def test_handover_survives_a_crash_between_slices(job, assert_exact, victim):
    job.run(3, BULKY.command(pace=0.3), move_by="handover", link_mbit=10)
    job.events.wait("saved")
    (newcomer,) = job.add(1)
    job.events.wait("joined", node=newcomer)
    name = newcomer if victim == "taker" else "n2"
    pid = job.pid_of(name)
    job.events.wait("slice")
    os.kill(pid, signal.SIGKILL)
    assert job.events.wait("rollback")["source"] == "memory"
    job.wait_steady(3)
    assert_exact(job, BULKY)
