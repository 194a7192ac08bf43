"""Who can use a job's folder, and what a copy of it is."""

import os
import shutil
import stat
import subprocess

import pytest
from harness import GAUNTLET, HEAT

NOBODY = 65534
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to act as another user")


def test_an_existing_folder_is_made_private(job):
    job.path.mkdir()
    job.path.chmod(0o2775)
    umask = os.umask(0o002)
    try:
        job.run(1, HEAT.command(5))
    finally:
        os.umask(umask)
    job.digest()
    assert stat.S_IMODE(job.path.stat().st_mode) == 0o2700
    assert not (job.path / "settings.json").stat().st_mode & 0o022


@needs_root
def test_another_users_folder_is_refused(job):
    job.path.mkdir()
    os.chown(job.path, NOBODY, NOBODY)
    assert "another user" in job.refused("create", "--", *HEAT.command(), nodes=1)
    assert not list(job.path.iterdir())


@needs_root
@pytest.mark.parametrize("part", [".", "settings.json", "program"])
def test_nothing_is_run_that_another_user_could_have_chosen(job, part):
    """One who can write in the folder above can put a folder of their own in the job's place."""
    job.create(1, HEAT.command())
    path = job.path / part
    path.chmod(0o770)
    assert "others can write" in job.refused("node")
    path.chmod(0o700)
    os.chown(path, NOBODY, NOBODY)
    assert "another user" in job.refused("node")
    assert "another user" in job.refused("run", nodes=1)


def copy_of(job, new_job):
    copy = new_job()
    subprocess.run(["cp", "-a", job.path, copy.path])  # Files come and go while the job runs.
    return copy


def test_a_copy_cannot_steer_the_original(running, new_job, assert_exact):
    job = running(2, no_balancing=True, failure_timeout=2)
    step = int(job.command("checkpoint").split()[-1])
    copy, backup = copy_of(job, new_job), copy_of(job, new_job)

    assert "copy" in copy.status()["note"] and not copy.status()["nodes"]
    for verb, options in (("suspend", {}), ("checkpoint", {}), ("release", {"any": 1})):
        assert "is a copy" in copy.refused(verb, **options)
    copy.refused("add", nodes=1)
    assert f"step {step} " in copy.command("export", copy.folder / "out.h5")
    copy.command("cancel")
    assert copy.status()["state"] == "failed"

    backup.run(1)
    assert backup.events.wait("rollback")["step"] == step
    assert_exact(backup)

    job.events.wait("step", after=job.events.mark())
    assert len(job.events.all("joined")) == 2 and len(job.events.all("checkpoint")) == 1
    assert not job.events.all("release_requested") and not job.events.all("rollback")
    assert_exact(job)


def test_a_copy_must_not_share_its_checkpoints(job, new_job):
    job.create(1, HEAT.command())
    (job.folder / "elsewhere").mkdir()
    (job.path / "checkpoints").symlink_to(job.folder / "elsewhere")
    assert "cp -aL" in copy_of(job, new_job).refused("run", nodes=1)


def test_a_job_can_be_reached_by_a_link_and_moved(running, new_job, assert_exact):
    job = running(2)
    link = new_job()
    link.path.symlink_to(job.path)
    link.command("suspend")
    assert job.runner.wait() == 0
    moved = new_job()
    shutil.move(job.path, moved.path)
    moved.run(2)
    moved.events.wait("rollback", source="checkpoint")
    assert not moved.events.all("copied")
    assert_exact(moved, GAUNTLET)
