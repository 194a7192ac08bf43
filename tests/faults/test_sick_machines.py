"""One machine has a dead card, a full disk or a bad mount, and the job goes on without it."""

import contextlib
import signal
import subprocess
import time

import pytest
from rig.disk import Disk
from rig.job import Job
from rig.network import why_no_namespaces
from rig.programs import Program

SMALL = Program("kestrel --noise 1 --state-mib 4 --steps {steps}")
FOUR_TILES = Program("kestrel --noise 1 --grid 64,64,64 --steps {steps}", tile="64,32,32")
MIGRATION = Program("rtm 64 120 1000000 1", can_pace=False)


@pytest.fixture
def new_job(tmp_path):
    if why := why_no_namespaces():
        pytest.skip(why)
    with contextlib.ExitStack() as stack:
        yield lambda *args, **how: stack.enter_context(
            contextlib.closing(Job(tmp_path, *args, **how))
        )


@pytest.fixture
def scratch(tmp_path):
    """Gives a folder, and a function that fills its disk and returns a cure."""
    if why := why_no_namespaces():
        pytest.skip(why)
    with contextlib.closing(Disk(tmp_path / "disk")) as disk:
        (tmp_path / "disk/other").write_text("A tmpfs that is cut to 0 bytes has no limit.")
        yield tmp_path / "disk", disk.keep_full


def comes(condition, seconds):
    until = time.monotonic() + seconds
    while not condition() and time.monotonic() < until:
        time.sleep(0.1)
    return condition()


def bulk_address(node):
    return node.place.address.replace("10.1.", "10.2.", 1)


def kill_bulk_card(job, name):
    address = bulk_address(job.nodes[name])
    job.network.drop([(address, "all"), ("all", address)])


def join_with_bulk_card(job, rack=None, is_dead=False):
    def ip(place, words):
        return subprocess.check_output([*place.launcher, "ip", *words.split()], text=True).split()

    def prepare(name):
        node, router = job.nodes[name], job.network.core
        address, route = bulk_address(node), ip(router, f"route get {node.place.address}")
        ip(router, f"route add {address}/32 dev {route[route.index('dev') + 1]}")
        ip(node.place, f"addr add {address}/32 dev eth0")
        ip(node.place, f"route add 10.2.0.0/16 dev eth0 src {address}")
        node.rack, node.options = rack, ("--bulk-listen", address)
        # A card that reached nobody would keep the node out. It tries the coordinator as it joins.
        for other in job.followers() if is_dead else ():
            peer = bulk_address(job.nodes[other])
            job.network.drop([(address, peer), (peer, address)])

    (name,) = job.grant(1, prepare=prepare)
    job.client.wait("joined", node=name)
    if is_dead:
        kill_bulk_card(job, name)
    return name


def test_a_spare_with_a_dead_bulk_card_costs_no_rollback(new_job):
    job = new_job(FOUR_TILES, mbit=1000, failure_timeout=4)
    job.create(4, "--save-every", 10)
    for _ in range(4):
        join_with_bulk_card(job, "A")
    job.client.wait_until(lambda: len(job.client.events("saved")) > 1, "two saves")
    began = time.time()
    spare = join_with_bulk_card(job, "B", is_dead=True)
    job.client.wait_until(lambda: job.client.events("lost", began), "an eviction", timeout=300)
    job.client.wait("saved", time.time())
    assert not job.client.events("rollback", began)
    assert {event["node"] for event in job.client.events("lost", began)} == {spare}


def test_a_coordinator_with_a_dead_bulk_card_goes_itself(new_job):
    """It may take two links to tell which end they share."""
    job = new_job(SMALL, mbit=1000, failure_timeout=3)
    job.create(5, "--save-every", 10)
    for _ in range(5):
        join_with_bulk_card(job)
    job.client.wait_until(lambda: len(job.client.events("saved")) > 1, "two saves")
    faulty, began = job.coordinator(), time.time()
    kill_bulk_card(job, faulty)

    def lost():
        return [event["node"] for event in job.client.events("lost", began)]

    job.client.wait_until(lambda: faulty in lost() or len(lost()) > 2, "evictions", timeout=300)
    if faulty not in lost()[:3]:
        pytest.fail(f"healthy nodes went in place of {faulty}: {job.client.events('lost', began)}")
    job.client.wait("saved", time.time())


def test_a_job_outlives_a_full_scratch_that_three_nodes_share(scratch, new_job):
    job, (folder, fill) = new_job(MIGRATION), scratch

    def share_the_disk(name):
        job.nodes[name].scratch = folder

    job.create(6, "--checkpoint-every", 0, "--save-every", 10**6)
    job.grant(3, "--memory", "1G")
    job.grant(3, "--memory", "36M", host="small", prepare=share_the_disk)
    job.client.wait("saved")
    events = job.client.events
    with contextlib.ExitStack() as stack:
        stack.callback(fill())
        assert comes(lambda: events("sick") or events("failed"), 150), "no node lacked room"
        if failed := comes(lambda: events("failed"), 45):
            assert "No space left" in failed[0]["why"]
            pytest.fail(f"the job failed: {failed[0]['why']}")
        job.steps(250)


def test_healthy_nodes_resume_a_job_though_the_first_cannot_write(new_job):
    job = new_job(SMALL, pace=1, mbit=1000, failure_timeout=3).start(2)
    job.suspend()
    job.ledgers["first"].signal(signal.SIGTERM)
    job.client.wait_until(lambda: not job.ledgers["first"].running, "the ledger to exit")

    def give_own_mounts(name):
        node = job.nodes[name]
        node.place = node.place._replace(launcher=(*node.place.launcher, "unshare", "--mount"))

    (name,) = job.grant(1, prepare=give_own_mounts)
    sick = job.nodes[name].process
    job.client.wait_until(lambda: "ledger does not answer" in sick.log.read_text(), "its wait")
    mount = ["mount", "--bind", "-o", "ro", job.path, job.path]
    subprocess.run(["nsenter", "--mount", "--target", str(sick.pid), *mount], check=True)
    job.start_ledger()
    job.client.wait_until(lambda: "Read-only" in sick.log.read_text(), "a write to fail")
    began = time.time()
    healthy = job.grant(3)
    if not comes(lambda: job.client.events("step", began), 120):
        assert job.alive() == [name, *healthy]
        assert job.client.poll("status")["state"] == "suspended"
        pytest.fail("the job is still suspended, 120 s after three healthy nodes came")
