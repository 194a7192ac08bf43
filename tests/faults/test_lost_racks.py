"""The larger of two racks is lost, and the other has a copy of every tile."""

import time

import pytest
from rig.job import Job
from rig.network import why_no_namespaces

pytestmark = pytest.mark.timeout(900)
# Nodes that share their process ids see each other's deaths, as real machines do not.
OWN_PIDS = ("unshare", "--pid", "--fork", "--kill-child", "--mount-proc")


@pytest.fixture
def job(tmp_path):
    if why := why_no_namespaces():
        pytest.skip(why)
    job = Job(tmp_path, mbit=1000)
    yield job
    job.close()


def start(job, racks):
    """One node for each letter, in that order. Returns the names of those in rack `l`."""

    def place(name):
        node = job.nodes[name]
        node.rack = racks[len(job.nodes) - 1]
        if node.rack == "l":
            node.place = node.place._replace(launcher=(*node.place.launcher, *OWN_PIDS))

    job.create(len(racks))
    for _ in racks:
        job.grant(1, prepare=place)
        job.client.wait_until(lambda: len(job.client.events("joined")) == len(job.nodes), "a node")
    job.client.wait("saved")
    assert all(len({job.nodes[name].rack for name in two}) == 2 for two in job.layout()["holders"])
    return [name for name, node in job.nodes.items() if node.rack == "l"]


def expect_recovery(job, seconds):
    began = time.time()
    rollback = job.client.wait("rollback")
    assert rollback["t"] - began < seconds and rollback["source"] == "memory"


def test_the_job_goes_on_soon_after_the_larger_rack_has_crashed(job):
    job.faults.kill(*start(job, "lllss"))
    expect_recovery(job, 10)


def test_the_job_goes_on_soon_after_the_larger_rack_has_lost_its_power(job):
    lost = start(job, "sslll" * 4)
    job.faults.partition(lost, from_core=True)
    job.faults.kill(*lost)
    expect_recovery(job, 60)
