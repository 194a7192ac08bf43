"""A draft comes once, even if chance decides whether the loop or its helper writes it."""

import pytest
from harness import program, wait_until
from harness.known import still_open
from harness.workloads import ENDLESS

SUPERSTEPS = 200  # Of an iteration.


@still_open("a-draft-that-either-thread-may-write")
def test_a_replay_may_give_the_work_to_the_other_thread(job, tmp_path, monkeypatch):
    def lines():
        log = job.path / "files/log"
        return log.read_text().split() if log.exists() else []

    def suspend():
        job.command("suspend")
        assert job.runner.wait() == 0, job.runner.stderr
        return job.status()["checkpoint_step"]

    monkeypatch.chdir(tmp_path)
    job.run(1, program("swallower", "either", ENDLESS), unchecked="helper.flag")
    wait_until(lines, "the first line")
    step = suspend()
    if step % SUPERSTEPS < 2:
        pytest.skip("it stopped between two iterations")
    (tmp_path / "helper.flag").touch()
    job.run(1)
    wait_until(lambda: str(step // SUPERSTEPS + 1) in lines(), "the next iteration's line")
    suspend()
    if len(set(lines())) < len(lines()):
        pytest.fail(f"the log has {lines()}")
