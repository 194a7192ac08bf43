"""Pauses, partitions and bad links, and slowness that must not be taken for them."""

import threading
import time

import pytest

MBIT = 40
TIMEOUT_S = 4
VICTIMS = ["follower", "coordinator"]


def choose(job, victim):
    return job.coordinator() if victim == "coordinator" else job.followers()[0]


def assert_goes_on_without(job, names, heal):
    """The job evicts the nodes and computes; healed, they are fenced off and join again."""
    for name in names:
        job.client.wait("lost", node=name)
    job.client.wait("rollback")
    job.steps(3)
    heal()
    job.settle()
    assert {event["node"] for event in job.client.events("lost")} == set(names)
    assert set(names) <= set(job.layout()["owners"])


@pytest.mark.parametrize("victim", VICTIMS)
def test_a_paused_node_is_fenced_off(new_job, victim):
    job = new_job("gauntlet", pace=0.5, failure_timeout=TIMEOUT_S).start(5)
    name = choose(job, victim)
    assert_goes_on_without(job, [name], job.faults.pause(name))


@pytest.mark.parametrize("victim", VICTIMS)
def test_a_short_pause_is_no_loss(new_job, victim):
    job = new_job(pace=1, failure_timeout=20).start(4)
    heal = job.faults.pause(choose(job, victim))
    time.sleep(3)
    heal()
    job.settle()
    assert not job.client.events("lost")


CUTS = {
    "from-nodes": {},
    "from-everything": {"from_core": True},
    "mute": {"deaf": False},
    "deaf": {"mute": False},
}


@pytest.mark.parametrize("victim", VICTIMS)
@pytest.mark.parametrize("cut", CUTS)
def test_a_node_that_is_cut_off(new_job, victim, cut):
    job = new_job(mbit=MBIT, pace=1, failure_timeout=TIMEOUT_S).start(5)
    name = choose(job, victim)
    assert_goes_on_without(job, [name], job.faults.partition([name], **CUTS[cut]))


@pytest.mark.parametrize("victim", VICTIMS)
def test_the_larger_side_of_a_partition_wins(new_job, victim):
    job = new_job(mbit=MBIT, pace=1, failure_timeout=TIMEOUT_S).start(7)
    job.checkpoint()
    side = [choose(job, victim), job.followers()[-1]]
    assert_goes_on_without(job, side, job.faults.partition(side))


def test_leavers_that_are_cut_off_with_both_copies_learn_from_the_history(new_job):
    job = new_job(mbit=MBIT, pace=0.2, failure_timeout=TIMEOUT_S).start(5, "--release-within", 20)
    job.client.wait("saved")
    job.checkpoint()
    followers = job.followers()
    pair = next(names for names in job.layout()["holders"] if {*names} <= {*followers})
    job.client.wait("saved")
    heal = job.faults.partition(pair, from_core=True)
    for name in pair:
        job.sigterm(name)
    job.client.wait_until(lambda: not {*pair} & {*job.alive()}, "the leavers to exit")
    heal()


def test_the_larger_side_waits_for_the_only_copies_of_the_save(new_job):
    job = new_job(pace=0.2, failure_timeout=TIMEOUT_S).start(5, "--checkpoint-every", 0)
    job.client.wait("saved")
    followers = job.followers()
    pair = next(names for names in job.layout()["holders"] if {*names} <= {*followers})
    heals = [job.faults.pause(name) for name in pair]
    for name in pair:
        job.client.wait("lost", node=name)
    for heal in heals:
        heal()
    assert job.client.wait("rollback")["source"] == "memory"
    job.settle()


@pytest.mark.parametrize("ailment", ["stale_mount", "hung_mount"])
def test_holders_with_a_bad_mount_show_life_while_they_rejoin(new_job, ailment):
    job = new_job(pace=0.2, mbit=MBIT, failure_timeout=TIMEOUT_S, can_sicken=True)
    job.start(5, "--checkpoint-every", 0)
    job.client.wait("saved")
    followers = job.followers()
    pair = next(names for names in job.layout()["holders"] if {*names} <= {*followers})
    heals = [job.faults.partition(pair)] + [job.faults.sicken(name, ailment).heal for name in pair]
    for name in pair:
        job.client.wait("lost", node=name)
    if ailment == "hung_mount":
        heals.pop(0)()
    # Silent holders are given as long as the job has run.
    time.sleep(time.time() - job.client.events("started")[0]["t"] + 4 * TIMEOUT_S)
    for heal in heals:
        heal()
    assert job.client.wait("rollback")["source"] == "memory"
    job.steps(2)


def test_the_save_of_holders_that_stay_cut_off_goes_by_way_of_the_folder(new_job):
    job = new_job("gauntlet", pace=0.2, mbit=MBIT, failure_timeout=TIMEOUT_S)
    job.start(5, "--checkpoint-every", 0, "--save-every", 3)
    job.steps(10)
    job.client.wait("saved")
    followers = job.followers()
    pair = next(names for names in job.layout()["holders"] if {*names} <= {*followers})
    heal = job.faults.partition(pair)
    rollback = job.client.wait("rollback")
    saved = [it["step"] for it in job.client.events("saved") if it["t"] < rollback["t"]]
    assert (rollback["source"], rollback["step"]) == ("checkpoint", saved[-1])
    job.steps(3)
    heal()
    job.settle()


def test_a_short_notice_does_not_end_that_wait(new_job):
    job = new_job(pace=0.2, failure_timeout=2 * TIMEOUT_S)
    job.start(5, "--checkpoint-every", 0, "--release-within", 1)
    coordinator = job.coordinator()
    pair = next(names for names in job.layout()["holders"] if coordinator not in names)
    heals = [job.faults.pause(name) for name in pair]
    for name in pair:
        job.client.wait("lost", node=name)
    job.release([coordinator], "--within", 1)
    log = job.folder / f"{coordinator}.log"
    job.client.wait_until(
        lambda: "stays past" in log.read_text() or coordinator not in job.alive(), "its deadline"
    )
    for heal in heals:
        heal()
    assert job.client.wait("rollback")["source"] == "memory"
    job.settle()


@pytest.mark.parametrize("victim", VICTIMS)
@pytest.mark.parametrize("both_ways", [True, False], ids=["both-ways", "one-way"])
def test_one_bad_link_starts_no_chain_of_evictions(new_job, victim, both_ways):
    job = new_job(mbit=MBIT, pace=1, failure_timeout=TIMEOUT_S).start(5)
    one = choose(job, victim)
    # They share copies of a save, so the link is in use.
    other = next(n for names in job.layout()["holders"] if one in names for n in names if n != one)
    heal = job.faults.bad_link(one, other, both_ways=both_ways)
    lost = job.client.wait("lost")
    # The evicted node comes back while its link is still bad, and must not unseat anyone.
    job.client.wait("saved", lost["t"] + 3 * TIMEOUT_S)
    heal()
    job.settle()
    assert len({event["node"] for event in job.client.events("lost")}) == 1
    assert {event["source"] for event in job.client.events("rollback")} == {"memory"}


def test_a_long_kernel_is_no_death(new_job):
    job = new_job("four-tiles", pace=4 * 1.5 * TIMEOUT_S, failure_timeout=TIMEOUT_S).start(4)
    job.steps(1)
    assert not job.client.events("lost")


def test_a_full_link_is_no_death(new_job):
    job = new_job(mbit=5, pace=1, failure_timeout=TIMEOUT_S).start(4, "--save-every", 1)
    job.grant(2)
    job.settle()
    assert not job.client.events("lost")


@pytest.mark.parametrize("longer_s", [0.1, 0.3, 0.6])
def test_a_node_that_wakes_just_in_time_has_no_peer_evicted(new_job, longer_s):
    job = new_job(mbit=16, pace=1, failure_timeout=TIMEOUT_S).start(5)
    name = job.followers()[0]
    alarms = []

    # On a busy machine, to make the newcomers' links and start them can outlast the pause.
    def pause_once(_):
        if not alarms:
            alarms.append(threading.Timer(TIMEOUT_S + longer_s, job.faults.pause(name)))
            alarms[0].start()

    job.grant(2, prepare=pause_once)
    alarms[0].join()
    job.settle()
    assert {event["node"] for event in job.client.events("lost")} <= {name}
