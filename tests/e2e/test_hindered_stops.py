"""A signal to `run` writes the save, however it is sent and whatever `run` is waiting for."""

import contextlib
import fcntl
import os
import signal
import subprocess
from pathlib import Path

import pytest
from harness import children_of, program, wait_until
from harness.processes import signal_all
from test_orderly_stops import ENDLESS, assert_suspended_with, saved_step

INTERRUPT = 1 << (signal.SIGINT - 1)
TIMEOUT = ("timeout", "-s", "INT", "600")


def signals_of(pid, kind):
    return int(Path(f"/proc/{pid}/status").read_text().split(f"{kind}:")[1].split()[0], 16)


def interrupt_by_timeout(timer, has_heard):
    """`timeout` signals its child, and then their process group."""
    (child,) = children_of(timer.pid)
    os.kill(child, signal.SIGINT)
    wait_until(has_heard, "the first to be heard")
    timer.signal(signal.SIGALRM)
    # It ignores the signal from the moment at which it sends it to the group.
    wait_until(lambda: not timer.running or signals_of(timer.pid, "SigIgn") & INTERRUPT, "that")


def test_an_interrupt_that_timeout_repeats_is_one_interrupt(job):
    job.create(2, ENDLESS, save_every=1, failure_timeout=60)
    timer = job.spawn("run", launcher=TIMEOUT, nodes=2, threads=1)
    pids = [node["pid"] for node in job.wait_steady(2)["nodes"]]
    step = saved_step(job)
    signal_all(pids, signal.SIGSTOP)
    try:
        interrupt_by_timeout(timer, lambda: "second Ctrl-C" in timer.stdout)
    finally:
        signal_all(pids, signal.SIGCONT)
    timer.wait()
    assert_suspended_with(job, step)


@pytest.mark.parametrize("wrap", [None, "env"])
def test_so_it_is_for_a_node(job, wrap):
    job.create(1, ENDLESS, save_every=1, failure_timeout=60)
    ledger = job.ledger()
    timer = job.node("a", launcher=TIMEOUT, wrap=wrap)
    step = job.events.wait("step", step=3)["step"]
    etcd = children_of(ledger.pid)
    signal_all(etcd, signal.SIGSTOP)  # So that the node is still there for the second.
    try:
        (child,) = children_of(timer.pid)
        interrupt_by_timeout(timer, lambda: not signals_of(child, "ShdPnd") & INTERRUPT)
    finally:
        signal_all(etcd, signal.SIGCONT)
    timer.wait()
    assert_suspended_with(job, step)


@pytest.mark.parametrize("ledger_dies", [False, True])
def test_sigterm_while_nobody_reads_the_output(job, ledger_dies):
    job.create(2, ENDLESS, save_every=1)
    reader, writer = os.pipe()
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)
    run = subprocess.Popen(
        program("bellows", "run", job.path, "--nodes=2", "--threads=1"),
        stdout=writer,
        start_new_session=True,
    )
    try:
        step = saved_step(job)
        # A description of its own, so that only this process's writes do not wait.
        filler = os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_NONBLOCK)
        with contextlib.suppress(BlockingIOError):
            while os.write(filler, b"x"):
                pass
        os.close(filler)
        if ledger_dies:
            mark = job.events.mark()
            job.add(1)  # `run` has to print that.
            job.events.wait("resize_commit", after=mark)
            nodes = {node["pid"] for node in job.status()["nodes"]}
            signal_all(set(children_of(run.pid)) - nodes, signal.SIGKILL)
        run.send_signal(signal.SIGTERM)
        job.events.wait("suspended")
        assert run.poll() is None
    finally:
        os.close(reader), os.close(writer)
        try:
            run.wait(120)
        finally:
            run.kill()
    assert_suspended_with(job, step)
