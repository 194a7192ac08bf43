"""Damage to the files that tell a job's story."""

import subprocess

import pytest
from harness import GAUNTLET, Job, wait_until


def flip_a_bit(path, at):
    data = bytearray(path.read_bytes())
    data[at] ^= 1
    path.write_bytes(data)


def test_damage_to_the_history_is_named_and_to_the_final_status_is_made_up_for(job):
    job.run(1, GAUNTLET.command(20))
    digest = job.digest()
    assert job.runner.wait() == 0

    (final,) = job.path.glob("final-status/*")
    flip_a_bit(final, 5)
    assert (job.status()["state"], job.status()["outcome"]) == ("finished", digest)
    job.command("export", job.folder / "out.h5")

    job.command("events")
    segment = min(job.path.glob("events/*.jsonl"))
    flip_a_bit(segment, segment.read_bytes().index(b'"step"'))
    for command in (["events"], ["report", job.folder / "report.html"]):
        result = job.attempt(*command)
        assert result.returncode == 1 and f"{segment.name} is damaged" in result.stderr


@pytest.mark.parametrize("sequel", ["resume", "cancel"])
def test_decisions_outlive_a_full_disk_and_the_last_node(small_disk, tmp_path, sequel):
    disk, resize = small_disk
    resize("64m")
    with Job(tmp_path, disk / "job") as job:
        job.create(1, GAUNTLET.command(), save_every=0)
        job.ledger()
        job.node("a")
        job.events.wait("step")
        job.node("b")
        job.wait_steady(2)
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler"], capture_output=True)
        wait_until(lambda: "cannot write the job's history" in job.nodes["a"].stderr, "a refusal")
        job.release("b")
        job.nodes["a"].kill()
        resize("400m")
        assert not job.events.all("released")
        if sequel == "cancel":
            job.command("cancel")
        else:
            job.node("c")
        job.events.wait("failed" if sequel == "cancel" else "rollback")
        assert [event["node"] for event in job.events.all("released")] == ["b"]
