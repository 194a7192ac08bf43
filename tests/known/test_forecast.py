"""What a dry run foretells, by the clock. It passes, but only a machine with cores to spare can."""

import time

from harness import GAUNTLET, Job, wait_until
from harness.slurm import Slurm
from harness.workloads import TWO_TILES


def test_a_waiting_job_starts_when_the_dry_run_said(job: Job) -> None:
    began = job.folder / "began"
    with Slurm(6) as slurm:
        command = GAUNTLET.command(pace=1)
        options = dict(nodes=2, extras=4, keep_extras=True, threads=1, tile=TWO_TILES)
        job.command("submit", "--", *command, **options)
        status = job.wait_status(lambda status: len(status["nodes"]) == 6, "four extras")
        slurm.sbatch(f"date +%s.%N >{began}; sleep 3600", "--partition=urgent", "--nodes=3")
        job.events.wait("step", step=status["step"] + 10)
        forecast = job.release(any=3, dry_run=True, wait=False)
        assert not began.exists()

        asked_at = time.time()
        job.release(*forecast["names"], wait=False)
        job.command("limit", core=2, extras=1)
        began_at = float(wait_until(lambda: began.exists() and began.read_text(), "the job"))
        assert began_at - asked_at < forecast["next_job_s"]
