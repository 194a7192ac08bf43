"""A checkpoint should note the sizes of the lists that it has, whoever publishes it."""

import pytest
from harness import Job, program, wait_until
from harness.known import still_open

GROWTH_STEP = 500  # Where the lists of `hoarder` go from 32 KiB in all to 128 MiB.


@still_open("a-checkpoint-notes-old-sizes-of-lists.md")
def test_a_small_checkpoint_fits_though_it_outlived_its_coordinator_and_writers(job: Job) -> None:
    mount = job.folder / "sickness"
    sick = {"LD_PRELOAD": program("libsick_mount.so")[0], "SICK_MOUNT": str(mount)}
    leavers = "abcdef"
    job.create(8, program("hoarder", 32, 1, 4096), checkpoint_every=0)
    job.ledger()
    job.node("a")
    job.events.wait("coordinator", node="a")
    for name in leavers[1:]:
        job.node(name)
    mount.write_text("stuck")
    stayers = [job.node(name, env=sick) for name in "gh"]
    job.events.wait("step")
    job.spawn("checkpoint")
    wait_until(lambda: list(job.path.glob("checkpoints/*/part-*")), "a part")
    job.release(*leavers)
    grown = job.events.wait("step", step=lambda step: step > GROWTH_STEP, after=job.events.mark())
    job.events.wait("step", step=grown["step"] + 200)  # By now the lists have been measured.
    mount.unlink()
    assert job.events.wait("checkpoint")["step"] < GROWTH_STEP
    for node in stayers:
        node.kill()
    assert len(job.events.all("checkpoint")) == 1

    job.node("small", memory="64M", scratch=job.folder)
    wait_until(lambda: job.events.all("suspended") or job.events.all("rollback"), "an outcome")
    for refusal in job.events.all("suspended"):
        assert "does not fit" in refusal["why"]
        pytest.fail("a checkpoint with 32 KiB in its lists does not fit in 64 MiB")
