"""Links that pass heartbeats and little else, and slowness that must not be taken for them."""

import time

import pytest

MBIT = 16
CRAWL_MBIT = 0.4
TIMEOUT_S = 4


def named(job, event):
    return {found["node"] for found in job.client.events(event)}


@pytest.mark.parametrize("victim", ["follower", "coordinator"])
def test_a_working_node_whose_link_crawls_is_retired(new_job, victim):
    # With a shorter timeout the crawl could pass for a silence, and no speed test would be needed.
    job = new_job(mbit=MBIT, pace=1.5, failure_timeout=10).start(5)
    name = job.coordinator() if victim == "coordinator" else job.followers()[0]
    heal = job.faults.crawl(name, CRAWL_MBIT)
    assert "its link crawls" in job.client.wait("sick", node=name)["why"]
    assert job.client.wait("rollback")["source"] == "memory"
    job.steps(3)
    heal()
    job.client.wait_until(lambda: name not in job.alive(), "the sick node to exit")
    job.settle()
    assert named(job, "sick") == named(job, "lost") == {name}


def test_a_network_that_is_slow_for_all_blames_nobody(new_job):
    job = new_job(mbit=MBIT, pace=1.5, failure_timeout=TIMEOUT_S).start(4)
    heals = [job.faults.crawl(name, 0.6) for name in job.alive()]
    began = time.time()
    time.sleep(4 * TIMEOUT_S)
    assert len(job.client.events("step", began)) < 8, "the faces were not late"
    for heal in heals:
        heal()
    job.settle()
    assert not named(job, "sick") | named(job, "lost")


@pytest.mark.parametrize("victim", ["follower", "coordinator"])
def test_of_two_working_nodes_the_healthy_one_stays(new_job, victim):
    job = new_job(mbit=MBIT, pace=0.5, failure_timeout=TIMEOUT_S).start(2)
    name = job.coordinator() if victim == "coordinator" else job.followers()[0]
    heal = job.faults.crawl(name, 0.1)
    job.grant(2)
    time.sleep(2.5 * TIMEOUT_S)
    heal()
    job.settle()
    assert named(job, "sick") | named(job, "lost") <= {name}
