"""Racks, wrong clocks and lossy links."""

import itertools
import time

import pytest
from rig.clocks import why_no_wrong_clocks

needs_wrong_clocks = pytest.mark.skipif(
    bool(why_no_wrong_clocks()), reason=why_no_wrong_clocks() or ""
)


def start_in_racks(job, *options):
    racks = itertools.cycle("abc")

    def house(name):
        job.nodes[name].rack = next(racks)

    return job.start(9, "--no-balancing", *options, prepare=house)


def racks_of_copies(job):
    return {len({job.nodes[name].rack for name in names}) for names in job.layout()["holders"]}


def kill_rack(job, of):
    job.faults.kill(*(name for name in job.alive() if job.nodes[name].rack == job.nodes[of].rack))
    job.settle()
    return {event["source"] for event in job.client.events("rollback")}


@pytest.mark.parametrize("with_coordinator", [False, True])
def test_a_whole_rack_is_one_loss(new_job, with_coordinator):
    job = start_in_racks(new_job("highway", pace=1))
    assert racks_of_copies(job) == {2}
    home = job.nodes[job.coordinator()].rack
    victim = next(n for n in job.alive() if (job.nodes[n].rack == home) == with_coordinator)
    assert kill_rack(job, of=victim) == {"memory"}


def test_saves_within_a_rack_go_with_it(new_job):
    job = start_in_racks(new_job("highway", pace=1), "--saves-within-rack")
    assert racks_of_copies(job) == {1}
    job.checkpoint()
    assert kill_rack(job, of=job.followers()[0]) == {"checkpoint"}


@needs_wrong_clocks
@pytest.mark.parametrize("others_s", [-3600, 3600])
def test_a_deadline_outlives_a_coordinator_whose_clock_differs(new_job, others_s):
    """By its successor's own clock, the deadline is an hour away, or an hour ago."""
    job = new_job("highway", pace=1, mbit=2, failure_timeout=4, clocks_differ=True)
    job.create(5)
    (first,) = job.grant(1)
    job.client.wait("coordinator", node=first)
    others = job.grant(4, prepare=lambda name: setattr(job.nodes[name], "skew_s", others_s))
    job.client.wait("saved")
    job.release(others[:1])
    job.faults.kill(first)

    def leaver(status):
        taken_over = status["coordinator"] in others
        return next((n for n in status["nodes"] if taken_over and n["name"] == others[0]), None)

    assert 0 < leaver(job.client.wait_status(leaver, "a successor"))["deadline_in_s"] <= 120
    job.settle()


def test_a_move_and_a_crash_on_links_that_lose_packets(new_job):
    job = new_job("highway", pace=1, mbit=8)
    job.network.spoil(delay_s=0.01, loss=0.02)
    job.start(3).grant(3)
    assert job.export(must_succeed=True)
    job.settle()
    job.release(job.followers()[:2])
    job.faults.kill(job.followers()[-1])
    job.settle()


@needs_wrong_clocks
@pytest.mark.parametrize("skew_s", [-3600, 3600])
def test_a_newcomer_with_a_wrong_clock_asks_again(new_job, skew_s):
    job = new_job("highway", pace=1, mbit=6, failure_timeout=4, clocks_differ=True).start(3)
    coordinator = job.coordinator()
    wake_ledger = job.faults.pause_ledger()
    hear = job.faults.partition([coordinator], mute=False)
    (name,) = job.grant(1, prepare=lambda name: setattr(job.nodes[name], "skew_s", skew_s))
    time.sleep(2)
    wake = job.faults.pause(name)
    for seconds, heal in ((2, hear), (3, wake_ledger), (6, wake)):
        time.sleep(seconds)
        heal()
    job.settle()
