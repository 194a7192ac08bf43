"""A crash of the program, on nodes that get little of their processor."""

import contextlib
import subprocess

import pytest
from harness import program
from harness.known import still_open


@contextlib.contextmanager
def crowded(core):
    """Linux shares a core by session, so each of these has its own."""
    command = [*core, "timeout", "120", "sh", "-c", "while :; do :; done"]
    hogs = [subprocess.Popen(command, start_new_session=True) for _ in range(40)]
    try:
        yield
    finally:
        for hog in hogs:
            hog.terminate()
            hog.wait()


def test_a_slow_backtrace_costs_no_work(job, cores):
    job.create(4, program("fickle", "--in", "all"), tile="32,32", save_every=5)
    job.ledger()
    for name in "abcd":
        job.node(name, launcher=cores[3], env={"FICKLE": "exit"})
    job.events.wait("saved")
    with crowded(cores[3]):
        for node in job.nodes.values():
            node.wait()
    assert job.events.all("failed")
    assert job.events.all("checkpoint")[-1]["step"] >= job.events.all("saved")[-1]["step"]


@still_open("a-slow-backtrace-costs-nodes.md")
def test_reports_of_one_crash_that_come_seconds_apart_cost_one_node_at_most(job):
    job.create(4, program("fickle", "--in", "all"), tile="32,32", save_every=5)
    job.ledger()
    for number, name in enumerate("abcd"):
        job.node(name, env={"FICKLE": f"exit_after_{4 * number}"})
    assert "exit(0)" in job.events.wait("failed")["why"]
    assert job.events.all("checkpoint")[-1]["step"] >= job.events.all("saved")[-1]["step"]
    if len(lost := job.events.all("lost")) > 1:
        pytest.fail(f"{len(lost)} nodes were put out")
