"""Nodes that die, alone and together, and nodes that come back."""

import itertools
import time

import pytest

MBIT = 16


@pytest.mark.parametrize("program", ["kestrel", "gauntlet"])
@pytest.mark.parametrize("victim", ["follower", "coordinator"])
def test_a_reported_save_survives_a_kill_at_that_moment(new_job, program, victim):
    job = new_job(program, pace=0.5).start(6, "--save-every", 1)
    for _ in range(4):
        name = job.coordinator() if victim == "coordinator" else job.followers()[0]
        saved = job.faults.kill_when_saved(name)
        rollback = job.client.wait("rollback", saved["t"])
        assert rollback["source"] == "memory" and rollback["step"] >= saved["step"]
        job.settle()


def test_a_reported_save_has_crossed_a_slow_link(new_job):
    job = new_job(mbit=MBIT).start(5)
    for _ in range(2):
        saved = job.faults.kill_when_saved(job.followers()[0])
        rollback = job.client.wait("rollback", saved["t"])
        assert rollback["source"] == "memory" and rollback["step"] >= saved["step"]
        job.settle()


def test_a_lost_nodes_work_is_spread(new_job):
    job = new_job().start(6)
    before, victim = job.layout()["owners"], job.followers()[0]
    job.client.wait("rollback", job.faults.kill(victim) - 1)
    after = job.layout()["owners"]
    assert len({new for old, new in zip(before, after) if old == victim}) > 1
    job.settle()


def test_a_whole_host_is_one_loss(new_job):
    job = new_job(pace=1)
    job.create(6)
    hosts = [job.grant(2, host=host) for host in "abc"]
    job.client.wait("saved")
    job.faults.kill(*hosts[0])
    job.settle()
    assert {event["source"] for event in job.client.events("rollback")} == {"memory"}


def pairs_of(job, *, sharing):
    """Pairs of nodes that do, or do not, hold both copies of some tile."""
    holders = {frozenset(names) for names in job.layout()["holders"]}
    pairs = itertools.combinations(job.alive(), 2)
    return [pair for pair in pairs if (frozenset(pair) in holders) == sharing]


@pytest.mark.parametrize("program", ["kestrel", "gauntlet"])
@pytest.mark.parametrize("source", ["checkpoint", "start"])
def test_losing_both_copies_falls_back(new_job, program, source):
    job = new_job(program, pace=0.5).start(5, "--no-balancing")
    step = [job.checkpoint(), job.checkpoint()][-1] if source == "checkpoint" else 0
    job.client.wait("saved", time.time())
    job.faults.kill(*pairs_of(job, sharing=True)[0])
    job.settle()
    rollback = job.client.events("rollback")[-1]
    assert (rollback["source"], rollback["step"]) == (source, step)


def test_two_losses_that_leave_a_copy_of_every_tile_use_memory(new_job):
    job = new_job().start(12, "--no-balancing")
    job.faults.kill(*pairs_of(job, sharing=False)[0])
    job.settle()
    assert {event["source"] for event in job.client.events("rollback")} == {"memory"}


def test_a_second_loss_during_the_repair(new_job):
    job = new_job(mbit=MBIT).start(5)
    job.checkpoint()
    first, second = job.followers()[:2]
    job.faults.kill(first)
    job.client.wait("rollback")
    job.faults.kill(second)
    job.settle()


def test_all_but_one_node_die(new_job):
    job = new_job("gauntlet", pace=0.3, failure_timeout=4).start(5)
    job.checkpoint()
    survivor = job.followers()[-1]
    job.faults.kill(*(name for name in job.alive() if name != survivor))
    job.client.wait("rollback")
    job.grant(2)
    job.settle()


@pytest.mark.parametrize("victim", ["follower", "coordinator"])
@pytest.mark.parametrize("keep_scratch", [True, False], ids=["old-disk", "empty-disk"])
def test_a_restarted_node_comes_back_as_a_newcomer(new_job, victim, keep_scratch):
    job = new_job(pace=1, failure_timeout=4)
    job.create(4)
    job.grant(4, "--memory", "18M")
    job.client.wait("saved")
    name = job.coordinator() if victim == "coordinator" else job.followers()[0]
    job.client.wait_until(lambda: spilled(job, name), "a saved copy to spill")
    job.faults.restart(name, keep_scratch=keep_scratch)
    job.settle()
    assert name in job.alive()
    assert len(job.client.events("joined", node=name)) == 2


def spilled(job, name):
    return any(path.is_file() for path in job.nodes[name].scratch.rglob("*"))


def test_a_corrupt_saved_copy_is_never_used(new_job):
    job = new_job(pace=1)
    job.create(4, "--save-every", 1000)
    job.grant(4, "--memory", "18M")
    job.client.wait("saved")
    job.checkpoint()
    spoiled, victim = job.followers()[:2]
    job.client.wait_until(lambda: spilled(job, spoiled), "a saved copy to spill")
    assert job.faults.corrupt_spill(spoiled)
    job.faults.kill(victim)
    job.client.wait("rollback")
    job.settle()


@pytest.mark.parametrize("victim", ["follower", "coordinator"])
def test_a_kill_as_the_job_finishes(new_job, victim):
    job = new_job("gauntlet", pace=1)
    job.create(4, steps=20)
    job.grant(4)
    job.client.wait("started")
    name = job.client.events("coordinator")[-1]["node"]
    if victim == "follower":
        name = next(other for other in job.nodes if other != name)
    job.client.wait("step", step=20)
    job.faults.kill(name)
    job.await_the_end()
