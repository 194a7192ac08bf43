"""A wrong truncate, or a repair of the file system, can leave a small file with any size."""

import os

import pytest
from harness import KESTREL
from harness.machines import after_shell

CAPPED = after_shell("ulimit -v 1000000")


@pytest.fixture
def suspended(job):
    job.run(1, (*KESTREL.command(10**6, pace=0.05), "--snapshot-every", "2"))
    job.events.wait("snapshot")
    job.command("checkpoint")
    job.events.wait("step", after=len(job.events.all()))
    job.command("suspend")
    job.runner.wait()
    return job


def blow_up(job, pattern):
    os.truncate(file := max(job.path.glob(pattern)), 1200 << 20)
    return str(file.relative_to(job.path))


def said_by(job, *words, **options):
    process = job.spawn(*words, launcher=CAPPED, **options)
    process.wait()
    assert "out of memory" not in process.stderr
    return process.stdout + process.stderr


def test_such_a_manifest_is_named_and_passed_over(suspended):
    name = blow_up(suspended, "checkpoints/*/manifest")
    assert name in said_by(suspended, "verify")
    assert name in said_by(suspended, "export", suspended.folder / "out.h5", anywhere=True)
    assert (suspended.folder / "out.h5").exists()


@pytest.mark.parametrize(
    "pattern", ["settings.json", "final-status/*", "layouts/*", "credentials/key.pem"]
)
def test_any_other_record_is_named(suspended, pattern):
    name = blow_up(suspended, pattern)
    assert name in said_by(suspended, "verify") + said_by(suspended, "status")


def test_the_history_and_the_movie_are_read_up_to_the_zeros(suspended):
    events = suspended.command("events")
    blow_up(suspended, "events/*")
    blow_up(suspended, "snapshots/movie.xdmf")
    assert said_by(suspended, "events") == events
    assert "movie.xdmf" in said_by(suspended, "verify")
