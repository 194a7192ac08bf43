"""Each draft comes once through a replay, however many wait at the same time."""

import os
import signal

import pytest
from harness import program
from harness.known import still_open
from harness.workloads import ENDLESS

DRAFTS = 1100


@still_open("over-a-thousand-waiting-drafts-go-by-their-supersteps")
def test_a_replay_may_close_them_all_sooner(job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    backlog = program("swallower", "backlog", ENDLESS)
    job.run(3, backlog, unchecked="helper.flag", save_every=100_000)
    job.events.wait("saved")
    job.events.wait("step", step=20)
    (tmp_path / "helper.flag").touch()
    status = job.status()
    worker = next(node for node in status["nodes"] if node["name"] != status["coordinator"])
    os.kill(worker["pid"], signal.SIGKILL)
    job.events.wait("rollback")
    job.events.wait("append", file="log")
    job.command("suspend")
    lines = (job.path / "files/log").read_text().split()
    if len(lines) != DRAFTS:
        pytest.fail(f"the log has {len(lines)} of {DRAFTS} lines")
