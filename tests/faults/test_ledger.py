"""etcd goes away, forgets, and loses a disk."""

import shutil
import time

import pytest
from checker.answers import LONG_OUTAGE_S
from rig.job import Job


def data_of(job, member="first"):
    return job.path / "ledger" / member / "data"


@pytest.mark.parametrize("how", ["pause_ledger", "kill_ledger"])
def test_the_job_computes_and_saves_without_it_and_catches_up(new_job, how):
    job = new_job(pace=1, failure_timeout=4).start(4)
    leaver = job.followers()[0]
    heal = getattr(job.faults, how)()
    away = time.time()
    job.grant(2)
    job.sigterm(leaver)
    job.client.wait("saved", away + 2 * LONG_OUTAGE_S)
    heal()
    job.client.wait("released", node=leaver)
    job.settle()
    assert not job.client.events("rollback")


@pytest.mark.parametrize("how", ["pause_ledger", "kill_ledger"])
def test_it_goes_away_in_mid_move(new_job, how):
    job = new_job(mbit=10, pace=1).start(4)
    job.grant(1)
    job.client.wait("resize_begin")
    heal = getattr(job.faults, how)()
    away = time.time()
    job.client.wait("step", away + LONG_OUTAGE_S + 1)
    assert not job.client.events("resize_commit"), "the fault came after the commit"
    heal()
    job.settle()
    assert not job.client.events("rollback")


@pytest.mark.parametrize("victim", ["follower", "coordinator"])
def test_a_loss_while_it_is_away(new_job, victim):
    job = new_job("gauntlet", pace=0.5, failure_timeout=4).start(4)
    name = job.coordinator() if victim == "coordinator" else job.followers()[0]
    heal = job.faults.kill_ledger()
    job.faults.kill(name)
    time.sleep(LONG_OUTAGE_S)
    heal()
    assert job.client.wait("rollback")["source"] == "memory"
    job.settle()


@pytest.fixture
def unjudged_job(tmp_path):
    """Leavers that go unreleased have the exit code of exit-codes-where-promises-collide.md."""
    job = Job(tmp_path, "reef", pace=0.05, failure_timeout=4)
    job.wipes_released = False
    yield job
    job.close()


def test_leavers_go_though_a_recovery_waits_for_it(unjudged_job):
    job = unjudged_job
    job.start(6, "--save-every", 2, "--checkpoint-every", 0, "--release-within", 30)
    job.steps(20)
    followers = job.followers()
    leavers = next(pair for pair in job.layout()["holders"] if {*pair} <= {*followers})
    heal = job.faults.kill_ledger()
    job.faults.kill(next(name for name in followers if name not in leavers))
    time.sleep(6)
    saved, asked_at = job.client.events("saved")[-1]["step"], time.monotonic()
    for name in leavers:
        job.sigterm(name)
    job.client.wait_until(lambda: not {*leavers} & {*job.alive()}, "the leavers to exit")
    assert time.monotonic() - asked_at < 35
    heal()
    assert job.client.wait("rollback")["step"] >= saved


@pytest.mark.parametrize("also", ["nothing", "coordinator", "everyone"])
def test_an_old_copy_is_not_believed(new_job, also):
    job = new_job("gauntlet", pace=0.5, failure_timeout=4).start(4)
    restart = job.faults.kill_ledger()
    old = shutil.copytree(data_of(job), job.folder / "old-ledger")
    restart()
    job.grant(2)
    job.settle()
    job.release(job.followers()[:2], "--wait")
    job.settle()
    step, newest, coordinator = job.checkpoint(), job.layout()["layout"], job.coordinator()
    # A rollback goes to the last save, which may be older than the checkpoint.
    floor = step if also == "everyone" else job.client.events("saved")[-1]["step"]

    restart = job.faults.kill_ledger()
    shutil.rmtree(data_of(job))
    old.rename(data_of(job))
    if also != "nothing":
        job.faults.kill(*([coordinator] if also == "coordinator" else job.alive()))
    restart()
    job.grant(4 if also == "everyone" else 1)
    job.settle()
    assert job.layout()["layout"] > newest
    assert all(rollback["step"] >= floor for rollback in job.client.events("rollback"))
    job.client.wait_until(lambda: job.client.events("step")[-1]["step"] > step, "new supersteps")


def test_three_members_outlive_a_lost_disk(new_job):
    job = new_job(pace=1).start(4, members=("first", "second", "third"))
    replace = job.faults.kill_ledger("first")
    shutil.rmtree(data_of(job))
    job.grant(1)
    job.settle()
    replace()
    # Only if the replacement votes is there now a majority.
    restart = job.faults.kill_ledger("second")
    job.release(job.followers()[:1], "--wait")
    job.faults.kill(job.coordinator())
    job.settle()
    restart()


def test_a_member_comes_back_with_the_disk_that_it_had_before_it_was_replaced(new_job, tmp_path):
    job = new_job(pace=1).start(3, members=("first", "second", "third"))
    replace = job.faults.kill_ledger("first")
    shutil.move(data_of(job), tmp_path / "old")
    replace()
    restart = job.faults.kill_ledger("first")
    shutil.rmtree(data_of(job))
    shutil.move(tmp_path / "old", data_of(job))
    restart()
    # Only if it votes is there now a majority.
    restart = job.faults.kill_ledger("second")
    job.release(job.followers()[:1], "--wait")
    restart()
