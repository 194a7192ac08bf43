"""The code after run() runs to its end, or the job says that it did not."""

import os
import shutil
import signal
from pathlib import Path

import pytest
from harness import program, wait_until
from test_files import home  # noqa: F401
from test_slurm import story_of
from test_slurm_faults import site  # noqa: F401

DONE = Path("done")


def closing_with(command):
    return program("steward", "then-system", f"{command}; echo once >>done")


def test_run_waits_for_a_program_behind_a_wrapper(job):
    job.command("run", "--", *closing_with("sleep 7"), nodes=2, threads=1, wrap="timeout 600")
    assert DONE.read_text() == "once\n"


@pytest.mark.parametrize("is_restored", [False, True])
def test_what_was_cut_off_is_reported_and_can_be_run_again(job, new_job, is_restored):
    held = "if mkdir first; then echo $PPID $$ >first/new; mv first/new ids; exec sleep 600; fi"
    runner = job.run(2, closing_with(held))
    wait_until(Path("ids").exists, "the code after run()")
    for process in Path("ids").read_text().split():
        os.kill(int(process), signal.SIGKILL)
    assert runner.wait() == 1 and "after run() was cut off" in runner.stderr
    if is_restored:
        original, job = job, new_job()
        shutil.copytree(original.path, job.path)
        shutil.rmtree(original.path)
    assert "code after run()" in job.command("status")
    assert not DONE.exists()
    for _ in range(2):
        assert "digest" in job.command("run", nodes=1)
        assert DONE.read_text() == "once\n"


@pytest.mark.parametrize("is_amended", [False, True])
def test_slurm_leaves_it_its_time(job, site, is_amended):  # noqa: F811
    slurm = site(2)
    other = slurm.sbatch("sleep 3600") if is_amended else None
    job.command("submit", "--", *closing_with("sleep 25"), nodes=2)
    if is_amended:
        wait_until(lambda: "looked after" in story_of(job), "the first machine")
        job.command("amend", "--", *closing_with("sleep 26"))
        slurm.run("scancel", other)
    job.events.wait("finished")
    wait_until(lambda: not slurm.queue(), "the allocations to end")
    assert DONE.read_text() == "once\n"


def test_closing_code_is_run_again_without_a_final_status(job):
    held = "if mkdir first; then echo $PPID $$ >first/new; mv first/new ids; exec sleep 600; fi"
    runner = job.run(2, closing_with(held))
    wait_until(Path("ids").exists, "the code after run()")
    for process in Path("ids").read_text().split():
        os.kill(int(process), signal.SIGKILL)
    assert runner.wait() == 1 and "after run() was cut off" in runner.stderr
    shutil.rmtree(job.path / "final-status")
    assert "digest" in job.command("run", nodes=1)
    assert DONE.read_text() == "once\n"
