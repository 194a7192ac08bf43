"""Work is never thrown away: not by a failure, a sick node, a small disk or an export."""

import signal
import time

import pytest
from harness import GAUNTLET, program, wait_until


def start_sick_node(job, how=None):
    """Its mount is well until the file that this returns says otherwise."""
    control = job.folder / "sickness"
    if how:
        control.write_text(how)
    job.node("sick", env={"LD_PRELOAD": program("libsick_mount.so")[0], "SICK_MOUNT": str(control)})
    return control


def on_disk(job):
    return sorted(int(path.parent.name[:12]) for path in job.path.glob("checkpoints/*/manifest"))


def test_a_failed_job_can_be_resumed_until_it_is_cancelled(job):
    command = program("gauntlet", "--steps", 40, "--pace", 0.05, "--throw-at", 30)
    assert job.run(2, command, checkpoint_every=0.2).wait() == 1
    assert "resume it" in job.runner.stderr
    step = job.status()["checkpoint_step"]
    assert step > 0

    resumed = job.events.mark()
    assert job.run(3).wait() == 1
    rollback = job.events.all("rollback", after=resumed)[0]
    assert (rollback["source"], rollback["step"]) == ("checkpoint", step)
    assert len(job.events.all("failed")) == 2

    job.command("cancel")
    assert "cancelled" in job.refused("run", nodes=1)
    assert "cancelled" in job.refused("node")


@pytest.mark.parametrize("how", ["flip", "eio", "hang"])
def test_a_node_that_reads_badly_is_retired_and_costs_no_checkpoint(job, assert_exact, how):
    job.start(["a", "b", "c"], GAUNTLET.command(pace=0.1), failure_timeout=2)
    job.events.wait("saved")
    job.command("checkpoint")
    job.command("suspend")
    written = on_disk(job)
    assert len(written) == 2

    mark = job.events.mark()
    start_sick_node(job, how)
    job.node("d"), job.node("e")
    rollback = job.events.wait("rollback", after=mark)
    assert (rollback["source"], rollback["step"]) == ("checkpoint", written[-1])
    assert [event["node"] for event in job.events.all("sick")] == ["sick"]
    assert job.nodes["sick"].wait() == 1
    assert on_disk(job) == written
    assert_exact(job)


@pytest.mark.parametrize("how", ["stale", "stuck"])
def test_another_node_writes_the_part_of_one_that_cannot(job, assert_exact, how):
    job.create(3, GAUNTLET.command(pace=0.1), failure_timeout=2)
    job.ledger()
    job.node("a"), job.node("b")
    job.events.wait("coordinator")
    start_sick_node(job, how)
    job.events.wait("saved")
    step = int(job.command("checkpoint").split()[-1])
    assert on_disk(job) == [step] and job.events.wait("checkpoint")["took_s"] > 0
    assert job.events.wait("sick")["node"] == "sick"
    assert job.nodes["sick"].wait() == 1
    assert not job.events.all("rollback")
    job.command("export", job.folder / "out.h5")
    assert_exact(job)


def test_checkpoints_go_on_with_room_for_little_more_than_two(small_disk, job):
    folder, resize = small_disk
    job.create(3, program("kestrel", "--state-mib", 12, "--steps", 10**9, "--pace", 0.1))
    (job.path / "checkpoints").symlink_to(folder)
    job.run(3)
    job.events.wait("step")
    steps = [int(job.command("checkpoint").split()[-1])]
    resize(sum(path.stat().st_size for path in folder.glob("*/*")) * 21 // 10)
    for _ in range(4):
        steps.append(int(job.command("checkpoint").split()[-1]))
        assert on_disk(job) == steps[-2:]
    (warning,) = job.events.all("warning")
    assert "short of room" in warning["why"]


@pytest.mark.parametrize("is_mended", [True, False])
def test_a_job_whose_final_state_finds_no_room_waits(small_disk, job, reference, is_mended):
    folder, resize = small_disk
    resize(4096)
    command = GAUNTLET.command(steps=20)
    job.create(2, command)
    (job.path / "checkpoints").symlink_to(folder)
    job.run(2)

    def warnings(text):
        return [event["why"] for event in job.events.all("warning") if text in event["why"]]

    wait_until(lambda: len(warnings("a checkpoint failed")) > 3, "several tries")
    (why,) = warnings("cannot end")
    assert "make room" in why and "No space" in why
    assert job.status()["state"] == "running" and not job.events.all("finished")
    if not is_mended:
        job.command("cancel")
        assert job.runner.wait() == 1
        return
    resize("100m")
    assert job.digest() == reference(command) and on_disk(job) == [20]
    assert not job.events.all("rollback")


def test_an_export_holds_on_to_its_checkpoint(job):
    command = program("kestrel", "--state-mib", 100, "--steps", 10**9, "--pace", 0.1)
    job.run(2, command, checkpoint_every=0.5)
    job.events.wait("checkpoint")
    export = job.spawn("export", job.folder / "out.h5")
    while not list(job.folder.glob("out.h5*")):
        assert export.running, export.stderr
        time.sleep(0.001)
    export.signal(signal.SIGSTOP)
    assert not (job.folder / "out.h5").exists(), "the export was over before it could be paused"
    for _ in range(4):
        job.command("checkpoint")
    held = on_disk(job)[0]
    export.signal(signal.SIGCONT)
    assert export.wait() == 0 and f"step {held} " in export.stdout, export.stderr
    wait_until(lambda: held not in on_disk(job), "the checkpoint to go once it is let go of")


def test_a_suspension_that_was_cut_short_does_not_stop_the_next_run(job, assert_exact):
    """As when a time limit kills every node during the last checkpoint."""
    job.create(1, GAUNTLET.command(pace=0.05))
    job.ledger()
    control = start_sick_node(job)
    job.events.wait("step")
    step = int(job.command("checkpoint").split()[-1])
    control.write_text("stuck")
    suspender = job.spawn("suspend")
    wait_until(lambda: list(job.path.glob("checkpoints/*/part-*.tmp")), "the last checkpoint")
    suspender.kill()
    job.nodes["sick"].kill()

    mark = job.events.mark()
    job.node("next")
    job.events.wait("step", after=mark, step=step + 20)
    assert not job.events.all("suspended")
    assert_exact(job)
