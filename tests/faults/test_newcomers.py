"""A newcomer that fails before its commit costs the job nothing, and holds up no other."""

import time

import pytest

MBIT = 8


@pytest.mark.parametrize("how", ["dies", "hangs", "crawls", "is cut off"])
def test_the_others_still_join(new_job, how):
    job = new_job(mbit=MBIT, failure_timeout=5).start(3)
    heals = []

    def slow_down(name):
        # Enough for heartbeats, but its tiles would take minutes.
        if not heals:
            heals.append(job.faults.crawl(name, 0.1))

    # All their links are made before any starts, since that can outlast a resize on a busy machine.
    asked = time.time()
    bad, *good = job.grant(3, prepare=slow_down if how == "crawls" else None)
    job.client.wait("joined", node=bad)
    job.client.wait("resize_begin", asked)
    if how == "dies":
        job.faults.kill(bad)
    elif how == "hangs":
        heals.append(job.faults.pause(bad))
    elif how == "is cut off":
        wake = job.faults.pause(bad)  # So can making the cut.
        heals.append(job.faults.partition([bad]))
        wake()
    assert bad not in job.layout()["owners"], "the fault came after the commit"

    job.client.wait_until(
        lambda: set(good) <= set(job.layout()["owners"]), "the others to own tiles", every=0.3
    )
    job.steps(2)
    for heal in heals:
        heal()
    job.settle()
    assert not job.client.events("rollback")


def test_a_newcomer_asked_back_before_it_owns_anything(new_job):
    job = new_job(mbit=MBIT).start(3)
    asked_back, kept = job.grant(2)
    job.client.wait("joined", node=asked_back)
    job.client.wait("resize_begin")
    job.sigterm(asked_back)
    job.client.wait("released", node=asked_back)
    job.settle()
    assert kept in job.layout()["owners"]
    assert not job.client.events("rollback")


def test_what_was_copied_is_not_copied_again(new_job):
    job = new_job(mbit=MBIT).start(3)

    def seeded(after=0):
        return sum(step["seed_bytes"] for step in job.client.events("step", after))

    bad, good = job.grant(2)
    job.client.wait("resize_begin", to=5)
    planned = sum(begin["bytes"] for begin in job.client.events("resize_begin"))
    job.client.wait_until(lambda: seeded() > planned / 2, "half of the seeds to cross")
    before, killed = seeded(), job.faults.kill(bad)
    job.settle()
    owners = job.layout()["owners"]
    share = planned * 5 / 2 * owners.count(good) / len(owners)
    # Half of what had crossed had gone to the good one. Tiles in flight may be lost.
    assert seeded(killed) < share - before / 4
    assert not job.client.events("rollback")


def test_a_lone_node_whose_supersteps_outrun_its_link_still_grows(new_job):
    """It has no second copy until it does."""
    job = new_job("converge", mbit=8)
    job.create(1)
    job.grant(1)
    job.client.wait("step")
    job.client.wait("joined", node=job.grant(6)[-1])
    job.settle()
    assert not job.client.events("lost")
