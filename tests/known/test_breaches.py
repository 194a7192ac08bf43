"""Breaches that the check of the promises met, each brought about directly."""

import signal
import subprocess
import time

import pytest
from harness.known import still_open
from rig.job import Job
from rig.network import why_no_namespaces
from rig.programs import BIN

pytestmark = pytest.mark.timeout(600)
OFTEN = ("--save-every", 2, "--checkpoint-every", 5)


@pytest.fixture
def job(tmp_path):
    if why := why_no_namespaces():
        pytest.skip(why)
    job = Job(tmp_path, "reef", pace=0.05, mbit=200, failure_timeout=4, can_sicken=True)
    job.wipes_released = False
    yield job
    job.close()


def comes(condition, seconds):
    until = time.monotonic() + seconds
    while not condition() and time.monotonic() < until:
        time.sleep(0.1)
    return condition()


def expect_exits(job, names, seconds):
    if not comes(lambda: not {*names} & {*job.alive()}, seconds):
        pytest.fail(f"of {names}, some are still there after {seconds} s")


def code_of(job, name):
    job.client.wait_until(lambda: name not in job.alive(), f"{name} to exit")
    return job.nodes[name].process.code


@still_open("leavers-stay-if-the-save-cannot-be-written.md")
def test_all_nodes_go_though_the_store_crawls(job):
    job.start(3, "--save-every", 2, "--checkpoint-every", 0, "--release-within", 20)
    job.faults.trouble("slow_store", 3e3)
    for name in (names := job.alive()):
        job.sigterm(name)
    expect_exits(job, names, 25)


@still_open("exit-codes-where-promises-collide.md")
def test_a_leaver_exits_with_0_without_the_ledger(job):
    job.start(4, *OFTEN, "--release-within", 10)
    name = job.followers()[0]
    job.faults.kill_ledger()
    job.sigterm(name)
    if code := code_of(job, name):
        pytest.fail(f"it exited with {code}")


@still_open("a-signal-before-a-node-has-begun.md")
def test_sigterm_finds_a_node_ready_at_once(job):
    job.start(2, *OFTEN)
    for attempt in range(10):
        line = job.client.line("node", "--name", f"late{attempt}")[-5:]
        assert line[0] == BIN / "bellows"
        with subprocess.Popen(line) as node:
            node.terminate()
        if node.returncode == -signal.SIGTERM:
            pytest.fail("the signal killed it")


@still_open("a-leaver-that-is-cut-off-stays.md")
def test_leavers_that_are_cut_off_with_both_copies_go_on_time(job):
    job.start(5, *OFTEN, "--release-within", 20)
    names = job.layout()["holders"][0]
    job.faults.partition(names, from_core=True)
    for name in names:
        job.sigterm(name)
    expect_exits(job, names, 25)


def test_a_joining_node_that_is_cut_off_goes_on_time(job):
    """Mended. It has a second to spare, which a busy machine could take."""
    job.start(2, *OFTEN, "--release-within", 10)
    (name,) = job.grant(1, prepare=lambda name: job.faults.partition([name]))
    time.sleep(3)  # It cannot tell anybody that it has asked to join.
    job.sigterm(name)
    expect_exits(job, [name], 9.7)
