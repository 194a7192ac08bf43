"""Checkpoints that are damaged or cannot be written, and jobs that are resumed from them."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from rig.faults import flip_a_bit, truncate


def kill_everything(job):
    restart = job.faults.kill_ledger()
    job.faults.kill(*job.alive())
    restart()


def is_named(job, path):
    return any(path.name in event["why"] for event in job.client.events("warning"))


@pytest.mark.parametrize("spoil", [truncate, flip_a_bit])
@pytest.mark.parametrize("pattern", ["part-*", "manifest"])
def test_a_damaged_file_is_named_and_the_older_checkpoint_used(new_job, pattern, spoil):
    job = new_job("gauntlet", pace=0.3).start(3)
    older = job.checkpoint()
    job.steps(2)
    newer = job.checkpoint()
    path = job.faults.damage_checkpoint(newer, pattern, spoil)
    kill_everything(job)
    killed = time.time()
    job.run(4)
    assert job.resumed_from(killed) == ("checkpoint", older)
    assert is_named(job, path)


@pytest.mark.parametrize("pattern", ["part-*", "manifest"])
def test_a_checkpoint_that_cannot_be_read_for_a_while_is_waited_for(new_job, tmp_path, pattern):
    job = new_job("gauntlet", pace=0.3).start(3)
    step = job.checkpoint()
    kill_everything(job)
    killed = time.time()
    path = next(job.path.glob(f"checkpoints/{step:012}-*/{pattern}"))
    path.rename(tmp_path / "aside")
    path.symlink_to(path)  # Every call on it now fails, for root too.
    job.grant(3)
    job.client.wait_until(lambda: is_named(job, path), "a warning")
    (tmp_path / "aside").rename(path)
    assert job.resumed_from(killed) == ("checkpoint", step)


def test_with_both_checkpoints_damaged_the_user_decides_whether_to_start_again(new_job):
    job = new_job(pace=0.5).start(3)
    for step in [job.checkpoint(), job.checkpoint()]:
        job.faults.damage_checkpoint(step, "part-*", flip_a_bit)
    job.faults.kill(*job.followers())
    assert "start-again" in job.client.wait("suspended")["why"]
    job.wait_for_exits()
    assert not job.client.events("rollback")
    assert len({path.parent for path in job.path.glob("checkpoints/*/part-*")}) == 2
    (job.path / "start-again").touch()
    job.grant(2)
    job.client.wait("rollback", source="start")
    job.settle()


def test_the_two_newest_are_kept(new_job):
    job = new_job(pace=0.5).start(3)
    steps = [job.checkpoint() for _ in range(4)]

    def kept():
        return sorted(int(path.name.split("-")[0]) for path in job.path.glob("checkpoints/*"))

    job.client.wait_until(lambda: kept() == steps[-2:], "older checkpoints to go")


def test_a_reported_checkpoint_survives_a_kill_at_that_moment(new_job):
    job = new_job("gauntlet", pace=0.3).start(4)
    step = job.checkpoint()
    job.faults.kill(*job.alive())
    killed = time.time()
    job.grant(4)
    assert job.resumed_from(killed) == ("checkpoint", step)
    job.settle()


@pytest.mark.parametrize("program", ["kestrel", "gauntlet"])
def test_suspend_and_resume_on_other_node_counts(new_job, program):
    job = new_job(program, pace=0.5).start(4)
    for nodes in (7, 1, 3):
        job.suspend()
        suspended = job.client.poll("status")["checkpoint_step"]
        now = time.time()
        job.run(nodes)
        assert job.resumed_from(now) == ("checkpoint", suspended)
        job.client.wait("step", now, nodes=nodes)


def test_everything_is_killed_again_and_again(new_job):
    job = new_job("gauntlet", pace=0.3).start(4, "--checkpoint-every", 0.3)
    job.client.wait("checkpoint")
    job.faults.kill_ledger()
    job.faults.kill(*job.alive())
    for nodes in (3, 6, 2):
        now = time.time()
        job.run(nodes)
        assert job.resumed_from(now)[0] == "checkpoint"
        job.client.wait("checkpoint", now)
        if nodes != 2:
            job.faults.kill_run()


@pytest.fixture
def small_disk():
    """Mounts a small disk on a folder."""
    mounted = []

    def mount(folder):
        folder.mkdir(exist_ok=True)
        command = ["mount", "-t", "tmpfs", "-o", "size=64m,mode=0700", "small", folder]
        if subprocess.run(command, capture_output=True).returncode != 0:
            pytest.skip("needs root, to mount a small disk")
        mounted.append(folder)

    yield mount
    for folder in mounted:
        subprocess.run(["umount", "--lazy", folder], check=True)


def test_a_full_disk_is_reported_and_the_job_goes_on(small_disk, tmp_path, new_job):
    small_disk(tmp_path / "disk")
    job = new_job(pace=0.5)
    job.create(4)
    if (job.path / "checkpoints").exists():
        (job.path / "checkpoints").rmdir()
    (job.path / "checkpoints").symlink_to(tmp_path / "disk")
    job.grant(4)
    job.client.wait("saved")
    whole = job.checkpoint()

    heal = job.faults.fill_disk(tmp_path / "disk")
    for verb in ("checkpoint", "suspend"):
        asked = time.time()
        assert job.client.command(verb)["code"] == 1
        assert "No space" in job.client.wait("warning", asked)["why"]
    job.steps(3)
    assert not job.client.events("rollback")

    job.faults.kill(*job.followers())
    assert job.client.wait("rollback", source="checkpoint")["step"] == whole
    heal()
    job.grant(1)
    job.settle()
    job.checkpoint()


def test_a_disk_too_full_for_the_history(small_disk, tmp_path, new_job):
    disk = tmp_path / "disk"
    small_disk(disk)
    job = new_job("gauntlet", pace=0.3)
    job.create(4)
    for name in ("events", "layouts", "checkpoints"):
        (disk / name).mkdir()
        if (job.path / name).exists():
            (job.path / name).rmdir()
        (job.path / name).symlink_to(disk / name)
    job.grant(4)
    step = job.client.wait("saved")["step"]

    heal = job.faults.fill_disk(disk)
    job.client.wait_status(lambda status: status["step"] > step + 60, "supersteps")
    heal()
    job.client.wait("step", time.time())
    job.settle()
    assert not job.client.events("rollback")


@pytest.mark.parametrize("victim", ["follower", "coordinator"])
def test_a_kill_during_a_suspension(new_job, victim):
    job = new_job("gauntlet", pace=4).start(4)
    name = job.coordinator() if victim == "coordinator" else job.followers()[0]
    asked = time.time()
    with ThreadPoolExecutor(1) as pool:
        suspension = pool.submit(job.client.command, "suspend")
        job.client.wait_until(lambda: [*job.path.glob("checkpoints/*")], "a checkpoint", every=5e-4)
        job.faults.kill(name)
        suspended = suspension.result()["code"] == 0
    if suspended:
        job.wait_for_exits()
        step = job.client.wait("suspended", asked)
        job.grant(4)
        assert job.resumed_from(step["t"]) == ("checkpoint", step["step"])
    job.settle()
