"""What Slurm says of an allocation should be in its script's log."""

import pytest
from harness import GAUNTLET, Job, slurm, wait_until
from harness.known import still_open


@still_open("slurms-own-words-are-not-logged.md")
def test_the_log_has_slurms_word_on_the_end_of_an_allocation(job: Job) -> None:
    with slurm.Slurm(1) as cluster:
        job.command("submit", "--", *GAUNTLET.command(pace=0.4), nodes=1)
        job.wait_steady(1)
        cluster.run("scancel", *(each for each in cluster.queue() if "_" in each))
        wait_until(lambda: not cluster.queue(), "the core to end")
        if not any("*** JOB" in log.read_text() for log in job.path.glob("logs/slurm-*.out")):
            pytest.fail("the log does not say why Slurm ended the allocation")
