"""Large results, long stretches and stored frames should not hold up a job or its leavers."""

import signal
import time

import pytest
from harness import program
from harness.known import still_open
from test_stalls import judge, shrink, supersteps


def longest_since(job, began):
    """The longest time in which no superstep ended, up to now."""
    steps = supersteps(job)
    return max([time.time() - steps[-1]["t"], *(s["took"] for s in steps if s["t"] > began)])


@pytest.fixture
def late_in_a_shot(links, job):
    """Five nodes on 100 Mbit/s. The iteration's results so far cross a link in 3.3 s."""
    network = links(mbit=100)
    command = program("shooter", "--receivers", 32768, "--shot", 172)
    job.create(5, command, tile="64,64", save_every=10)
    job.ledger(launcher=network.core.launcher, listen=network.core.address)
    for name in "abcde":
        place = network.place()
        job.node(name, launcher=place.launcher, listen=place.address, host_id=name)
    job.events.wait("saved", step=lambda step: step >= 150, timeout=300)
    return job


def test_a_recovery_does_not_wait_for_an_iterations_results(late_in_a_shot):
    job, began = late_in_a_shot, time.time()
    job.nodes[job.events.all("coordinator")[-1]["node"]].kill()
    time.sleep(15)
    if (stood_s := longest_since(job, began)) > 8:
        pytest.fail(f"no superstep ended for {stood_s:.1f} s")


def test_a_handover_does_not_wait_for_an_iterations_results(late_in_a_shot):
    job, began = late_in_a_shot, time.time()
    calm_s = longest_since(job, began - 5)
    job.nodes[job.events.all("coordinator")[-1]["node"]].signal(signal.SIGTERM)
    time.sleep(30)
    if (stood_s := longest_since(job, began)) > 1.25 * calm_s + 2.3:
        pytest.fail(f"no superstep ended for {stood_s:.1f} s")


@pytest.mark.parametrize(
    "from_x", [0, pytest.param(512, marks=still_open("a-skewed-stretch-holds-the-job.md"))]
)
def test_a_leaver_goes_in_a_skewed_stretch_that_has_grown_long(job, from_x):
    slowing = ["--pace", 60, "--paced-after", 96, "--paced-from", from_x]
    command = program("shooter", "--nx", 8192, "--ny", 4096, *slowing)
    job.start("abc", command)
    job.events.wait("step", step=94)
    time.sleep(10)
    leaver = next(name for name in "abc" if name != job.status()["coordinator"])
    job.release(leaver, wait=False)
    gone = job.events.wait("released", node=leaver, timeout=170)
    job.events.wait("step", t=lambda t: t > gone["t"], timeout=300)
    if job.events.all("rollback"):
        pytest.fail("the release cost a rollback")


def test_a_batch_that_slows_down_is_cut_at_the_stall_budget(job, monkeypatch):
    monkeypatch.setenv("BELLOWS_SKEW", "on")
    slowing = ["--first-pace", 0.025, "--pace", 0.1, "--paced-after", 200]
    job.start("a", program("shooter", "--nx", 64, "--ny", 128, *slowing), tile="64,64")
    job.events.wait("step", step=198)
    began = time.time()
    job.events.wait("step", step=201)
    if (took := time.time() - began) > 3.2:
        pytest.fail(f"the history heard of no superstep for {took:.1f} s")


def test_a_stretch_that_is_cut_does_not_run_the_loop_again_in_one_stall(job):
    job.start(["first"], program("shooter", "--nx", 8192, "--ny", 8192, "--preparing", 5))
    began = job.events.wait("step", step=200)["t"]
    calm_s = max(step["took"] for step in supersteps(job) if step["step"] > 1)
    for nth in range(1, 7):
        mark = job.events.mark()
        job.node(f"n{nth}")
        job.events.wait("step", nodes=2, after=mark)
        time.sleep(2 + 0.13 * nth)
        job.release(f"n{nth}")
        time.sleep(2 + 0.17 * nth)
        judge(job, max(step["took"] for step in supersteps(job) if step["t"] > began) - calm_s)


@pytest.mark.parametrize("names", ["abcd", "dcba"])
def test_a_small_frame_does_not_wait_for_a_shrinks_spill(job, names):
    """The first node coordinates."""
    pace = 4
    command = program("toil", "--size", 5632, "--pace", pace, "--frames", 100)
    job.create(4, command, tile="352,352", checkpoint_every=0)
    job.ledger()
    for name in names:
        job.node(name, memory="280M", scratch=job.folder, env={"TOIL_DISK_MB_S": "11"})
        job.events.wait("coordinator")
    job.events.wait("saved")
    job.events.wait("step", step=5)
    judge(job, max(step["took"] for step in shrink(job, "cd")) - 1.1 * pace / 2)
