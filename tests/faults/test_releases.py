"""Releases under faults and deadlines. Every node is killed and wiped the moment it is released."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

MBIT = 16


def test_the_survivors_of_a_deep_shrink_hold_two_copies(new_job):
    job = new_job(mbit=2 * MBIT, pace=1).start(8)
    leavers = job.followers()[:4] + [job.coordinator()]
    job.release(leavers, "--wait")
    for name in leavers:
        job.faults.wipe(name)
    assert not job.client.events("rollback")
    job.faults.kill(job.alive()[0])
    assert job.client.wait("rollback")["source"] == "memory"
    job.settle()


@pytest.mark.parametrize("way", ["command", "sigterm"])
@pytest.mark.parametrize("fate", ["killed", "paused"])
def test_a_release_survives_its_coordinator(new_job, way, fate):
    job = new_job(mbit=MBIT / 2, failure_timeout=4).start(5)
    coordinator, leaver = job.coordinator(), job.followers()[0]
    if way == "command":
        job.release([leaver], "--within", 100)
    else:
        job.sigterm(leaver)
    asked = job.client.wait("release_requested", node=leaver)
    if fate == "killed":
        job.faults.kill(coordinator)
    else:
        heal = job.faults.pause(coordinator)
    released = job.client.wait("released", node=leaver)
    if fate == "paused":
        heal()
    job.settle()
    assert job.client.wait("lost", node=coordinator)["t"] < released["t"]
    assert released["deadline"] == pytest.approx(asked["deadline"], abs=1)


def test_after_a_loss_with_little_notice_left_the_survivors_fetch_the_save(new_job):
    job = new_job(mbit=2 * MBIT, pace=1).start(6)
    victim, *leavers = job.followers()[:4]
    job.faults.pause(victim)  # So that the drain cannot commit.
    job.release(leavers, "--within", 40)
    job.faults.kill(victim)
    rollback = job.client.wait("rollback")
    for name in leavers:
        job.client.wait("released", node=name)
    job.settle()
    assert rollback["source"] == "memory"
    assert job.client.wait("step", layout=rollback["layout"])["nodes"] == 2


def test_a_coordinator_that_dies_as_it_leaves(new_job):
    job = new_job(mbit=MBIT).start(5)
    coordinator, other = job.coordinator(), job.followers()[0]
    job.release([coordinator, other])
    job.faults.kill(coordinator)
    job.client.wait("released", node=other)
    job.settle()


def test_an_impossible_deadline_is_warned_of_and_met_with_one_copy(new_job):
    job = new_job(mbit=MBIT / 2, pace=1).start(5)
    leavers = job.followers()[:3]
    assert job.release(leavers, "--within", 1)["warning"]
    for name in leavers:
        job.client.wait("released", node=name)
    assert job.client.events("exposed")
    job.settle()
    assert not job.client.events("rollback")


def test_a_job_that_cannot_fit_suspends_until_nodes_return(new_job):
    job = new_job(pace=1)
    job.create(4)
    job.grant(4, "--memory", "20M")
    job.client.wait("saved")
    assert job.release(job.followers())["warning"]
    suspended = job.client.wait("suspended")
    job.client.wait_until(lambda: len(job.alive()) <= 1, "the leavers to exit")
    job.grant(4, "--memory", "20M")
    assert job.resumed_from(suspended["t"]) == ("checkpoint", suspended["step"])
    job.settle()


def test_every_node_is_asked_back_at_once(new_job):
    job = new_job("gauntlet", pace=0.5).start(4)
    for name in job.alive():
        job.sigterm(name)
    job.wait_for_exits()
    ended = time.time()
    job.grant(4)
    assert job.resumed_from(ended)[0] == "checkpoint"
    job.settle()


def test_a_request_that_is_retried_is_acted_on_once(new_job):
    job = new_job(mbit=MBIT, failure_timeout=4).start(6)
    coordinator = job.coordinator()
    # The request is then in the ledger's socket, and its coordinator dies before it can answer.
    heal = job.faults.pause_ledger()
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(job.must, "release", "--any", 2, "--json")
        job.steps(2)
        job.faults.kill(coordinator)
        heal()
        names = json.loads(answer.result())["names"]
    job.settle()
    assert len(names) == 2
    assert {event["node"] for event in job.client.events("released")} == {*names} - {coordinator}


def test_a_leaver_whose_supersteps_outrun_its_link_keeps_its_deadline(new_job):
    """Alone and unpaced, it makes faces for the shadows faster than its link can carry them."""
    job = new_job("converge", mbit=8)
    job.create(1)
    (leaver,) = job.grant(1)
    job.client.wait("step")
    job.client.wait("joined", node=job.grant(6)[-1])
    job.release([leaver], "--within", 30)
    job.client.wait("released", node=leaver)
    job.settle()


def test_such_a_leaver_keeps_its_deadline_though_its_receivers_fall_silent(new_job):
    """They report no lag meanwhile, as when its orders are stuck behind its faces."""
    job = new_job("converge", mbit=8)
    job.create(1)
    (leaver,) = job.grant(1)
    job.client.wait("step")
    receivers = job.grant(6)
    job.client.wait("joined", node=receivers[-1])
    job.release([leaver], "--within", 30)
    time.sleep(1.5)
    heals = [job.faults.pause(name) for name in receivers]
    time.sleep(5)
    for heal in heals:
        heal()
    job.client.wait("released", node=leaver)
    job.settle()
