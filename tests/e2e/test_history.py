"""Damage to the files that tell a job's story."""

from harness import GAUNTLET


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
