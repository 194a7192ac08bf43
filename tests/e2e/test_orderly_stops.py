"""However a job is asked to stop, it first writes what it has saved."""

import contextlib
import os
import pty
import signal
import subprocess

import pytest
from harness import GAUNTLET, children_of, is_alive, program, wait_until
from harness.processes import signal_all
from test_slurm import core_of
from test_slurm_faults import site  # noqa: F401
from test_wrappers import careless, family_of

ENDLESS = GAUNTLET.command(pace=0.1)
SIGNALS = pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGHUP])


def saved_step(job):
    return job.wait_status(lambda status: (status["saved_step"] or 0) >= 3, "a save")["saved_step"]


def assert_suspended_with(job, step):
    status = job.status()
    assert status["state"] == "suspended" and status["checkpoint_step"] >= step


@SIGNALS
def test_a_signal_to_run(job, number, assert_exact):
    job.run(2, ENDLESS, save_every=1)
    job.add(1)
    pids = [node["pid"] for node in job.wait_steady(3)["nodes"]]
    step = saved_step(job)
    job.runner.signal(number)
    assert job.runner.wait() == 128 + number and "is suspended at step" in job.runner.stderr
    assert_suspended_with(job, step)
    assert not any(map(is_alive, pids)) and not job.events.all("lost")
    job.run(1)
    assert_exact(job)


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_sigterm_to_all_of_its_processes(job, is_wrapped):
    """As from systemd or PBS. The ledger gets it too."""
    job.run(3, ENDLESS, save_every=1, wrap=careless(job) if is_wrapped else None)
    step = saved_step(job)
    signal_all(family_of(job.runner.pid), signal.SIGTERM)
    assert job.runner.wait() == 128 + signal.SIGTERM
    assert_suspended_with(job, step)


def test_a_terminal_that_goes_away(job):
    job.create(2, ENDLESS, save_every=1)
    own, terminal = pty.openpty()
    command = ("setsid", "--ctty", *program("bellows", "run", job.path, "--nodes=2", "--threads=1"))
    run = subprocess.Popen(command, stdin=terminal, stdout=terminal, stderr=terminal)
    try:
        os.close(terminal)
        step = saved_step(job)
        os.close(own)
        assert run.wait(120) == 128 + signal.SIGHUP
    finally:
        run.kill()
    assert_suspended_with(job, step)


def test_nodes_elsewhere_are_suspended_with_the_ledger_that_run_serves(job):
    job.run(1, ENDLESS, save_every=1)
    other = job.node("other")
    job.wait_steady(2)
    step = saved_step(job)
    job.runner.signal(signal.SIGTERM)
    assert job.runner.wait() == 128 + signal.SIGTERM and other.wait() == 0
    assert_suspended_with(job, step)


def test_they_go_on_if_the_ledger_is_elsewhere_too(job):
    job.create(1, ENDLESS)
    job.ledger()
    job.run(1)
    job.node("other")
    job.wait_steady(2)
    job.runner.signal(signal.SIGTERM)
    assert job.runner.wait() == 128 + signal.SIGTERM and "goes on" in job.runner.stderr
    job.wait_steady(1)
    assert job.events.all("released", node="n1") and not job.events.all("rollback")


@SIGNALS
def test_a_signal_to_all_nodes_and_their_ledger(job, number):
    ledger = job.start(["a", "b"], ENDLESS, save_every=1)
    step = saved_step(job)
    for process in ledger, *job.nodes.values():
        process.signal(number)
    if number == signal.SIGTERM:
        signal_all(children_of(ledger.pid), number)
    assert [node.wait() for node in job.nodes.values()] == [0, 0] and ledger.wait() == 0
    assert_suspended_with(job, step)


def test_a_second_interrupt_stops_at_once(job):
    job.run(2, ENDLESS)
    pids = [node["pid"] for node in job.wait_steady(2)["nodes"]]
    signal_all(pids, signal.SIGSTOP)
    job.runner.signal(signal.SIGINT)
    wait_until(lambda: "second Ctrl-C" in job.runner.stdout, "the first to be heard")
    job.runner.signal(signal.SIGINT)
    assert job.runner.wait() == 128 + signal.SIGINT and "last checkpoint" in job.runner.stderr
    assert not any(map(is_alive, pids))


@pytest.mark.parametrize(
    "how", ["--signal=HUP --full", "--signal=INT --full", "--signal=TERM --batch"]
)
def test_a_signal_to_slurms_core(job, site, how):  # noqa: F811
    slurm = site(2)
    job.command("submit", "--no-renewal", "--", *ENDLESS, nodes=2, save_every=1)
    job.wait_steady(2)
    step = saved_step(job)
    with contextlib.suppress(subprocess.CalledProcessError):
        slurm.run("scancel", *how.split(), *core_of(slurm))
    job.wait_status(lambda status: status["checkpoint_step"] >= step, "the save to be written")
    assert not job.events.all("lost")
