"""A signal to `run` writes the save, however it is sent and whatever `run` is waiting for."""

import contextlib
import fcntl
import os
import signal
import subprocess
from pathlib import Path

from harness import children_of, program, wait_until
from harness.processes import signal_all
from test_orderly_stops import ENDLESS, assert_suspended_with, saved_step


def ignores_interrupts(pid):
    """`timeout` does from the moment at which it signals its group."""
    mask = Path(f"/proc/{pid}/status").read_text().split("SigIgn:")[1].split()[0]
    return int(mask, 16) >> (signal.SIGINT - 1) & 1


def test_an_interrupt_that_timeout_repeats_is_one_interrupt(job):
    """`timeout` signals its child, and then their process group."""
    job.create(2, ENDLESS, save_every=1, failure_timeout=60)
    launcher = ("timeout", "-s", "INT", "600")
    timer = job.spawn("run", launcher=launcher, nodes=2, threads=1)
    pids = [node["pid"] for node in job.wait_steady(2)["nodes"]]
    step = saved_step(job)
    (run,) = children_of(timer.pid)
    signal_all(pids, signal.SIGSTOP)
    try:
        os.kill(run, signal.SIGINT)
        wait_until(lambda: "second Ctrl-C" in timer.stdout, "the first to be heard")
        timer.signal(signal.SIGALRM)
        wait_until(lambda: not timer.running or ignores_interrupts(timer.pid), "timeout's signals")
    finally:
        signal_all(pids, signal.SIGCONT)
    timer.wait()
    assert_suspended_with(job, step)


def test_sigterm_while_nobody_reads_the_output(job):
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
