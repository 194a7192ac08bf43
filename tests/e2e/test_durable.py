"""Work is never thrown away: not by a failure, a sick node, a small disk or an export."""

from harness import program


def test_a_failed_job_can_be_resumed_until_it_is_cancelled(job):
    command = program("gauntlet", "--steps", 40, "--pace", 0.05, "--throw-at", 30)
    assert job.run(2, command, checkpoint_every=0.2).wait() == 1
    assert "resume it" in job.runner.stderr
    step = job.status()["checkpoint_step"]
    assert step > 0

    assert job.run(3).wait() == 1
    rollback = job.events.all("rollback")[-1]
    assert (rollback["source"], rollback["step"]) == ("checkpoint", step)
    assert len(job.events.all("failed")) == 2

    job.command("cancel")
    assert "cancelled" in job.refused("run", nodes=1)
    assert "cancelled" in job.refused("node")
