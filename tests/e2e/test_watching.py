"""What only watches a job, or tells of it, never ends it."""

import contextlib
import fcntl
import os
import signal
import subprocess
import time

import pytest
from harness import GAUNTLET, FlakyDisk, is_alive, program, wait_until


@contextlib.contextmanager
def started(*words, **streams):
    with subprocess.Popen(program(*words), stdin=subprocess.DEVNULL, **streams) as process:
        try:
            yield process
        finally:
            process.kill()


def test_run_outlives_a_disk_that_it_cannot_read(job, assert_exact):
    disk = FlakyDisk(job.folder)
    job.run(2, GAUNTLET.command(pace=0.05), env=disk.env)
    job.events.wait("step")
    disk.spoil("open", "fail", job.path)
    wait_until(lambda: "Stale" in job.runner.stdout or not job.runner.running, "a warning")
    disk.mend()
    assert job.runner.running, job.runner.stderr
    job.command("checkpoint")
    assert not job.events.all("lost")
    assert_exact(job)


@pytest.mark.parametrize("how", ["full", "closed"])
def test_run_outlives_its_standard_output(job, how):
    """Without a buffer, each line fails as a long one would."""
    job.create(1, program("recipe", 20), unchecked="libstdbuf.so")
    unread, pipe = os.pipe()
    os.close(unread)
    with open("/dev/full" if how == "full" else pipe, "w") as out:
        command = ["stdbuf", "-o0", *program("bellows", "run", job.path, "--nodes", 1)]
        assert subprocess.run(command, stdout=out, stderr=out).returncode == 0
    assert job.status()["state"] == "finished"


def test_the_ledger_outlives_its_standard_output(job):
    job.create(1, program("recipe", 20))
    unread, pipe = os.pipe()
    os.close(unread)
    with started("bellows", "ledger", job.path, stdout=pipe, stderr=pipe) as ledger:
        wait_until(lambda: ledger.poll() is not None or not job.status()["ledger_away"], "it")
        job.node("a")
        assert ledger.wait(120) == 0
    assert job.status()["state"] == "finished"


def test_a_node_whose_log_hangs_works_and_exits(job):
    job.create(1, program("recipe", 20))
    job.ledger()
    _unread, pipe = os.pipe()
    os.write(pipe, b"x" * fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ))
    with started("bellows", "node", job.path, "--threads", 1, stderr=pipe) as node:
        assert node.wait(60) == 0
    assert job.status()["state"] == "finished"


def test_a_command_whose_result_cannot_be_printed_fails(running):
    job = running(1)
    for verb, *options in ("status", "--json"), ("layout",), ("events",):
        with open("/dev/full", "w") as full:
            command = program("bellows", verb, job.path, *options)
            result = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True)
        assert result.returncode == 1 and len(result.stderr.splitlines()) == 1, verb


def test_run_does_not_miss_an_end_that_comes_during_a_slow_look(job):
    disk = FlakyDisk(job.folder)
    run = job.spawn("run", "--", *program("recipe", 10**9), nodes=1, threads=1, env=disk.env)
    wait_until(lambda: run.stdout, "the job to be created")
    job.events.wait("step")
    node = job.pid_of("n1")
    disk.spoil("open", "hang", "/events/")
    disk.wait_until_met()
    job.command("suspend")
    wait_until(lambda: not is_alive(node), "the node to exit")
    time.sleep(3)  # For so long `run` waits for a node to be added.
    disk.mend()
    assert run.wait() == 0, run.stderr


def test_a_job_that_finished_as_all_its_processes_died_is_said_to_be_at_its_last_step(job):
    job.create(1, program("recipe", 10))
    ledger = job.ledger()
    ledger.signal(signal.SIGSTOP)  # Its etcd serves on, and is not cleared away.
    assert job.node("a").wait() == 0
    ledger.kill()
    next(job.path.glob("final-status/*")).unlink()
    assert "finished at step 10 " in job.command("run", nodes=1, threads=1)
