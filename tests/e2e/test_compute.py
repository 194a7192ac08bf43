"""The threads' own way through the tiles, and what the job says of its tiles."""

import subprocess

import pytest
from harness import program


def digest_alone(command, **variables):
    done = subprocess.run(command, env=variables, capture_output=True, text=True, check=True)
    return done.stdout.split()[-1]


@pytest.mark.sanitize
def test_threads_that_run_ahead_amid_saves_and_resizes_get_the_same_answer(job):
    command = program("survey", "--size", 48, "--steps", 10**9, "--quiet")
    job.run(2, command, threads=3, save_every=40, tile=8)
    job.events.wait("saved")
    job.add(1, threads=2)
    job.wait_steady(3)
    job.events.wait("saved", after=job.events.mark())
    job.release(any=2)
    job.events.wait("step", after=job.events.mark(), nodes=1)
    job.command("suspend")
    assert job.runner.wait() == 0
    steps = [event["step"] for event in job.events.all("step")]
    assert steps == list(range(1, len(steps) + 1))

    command = program("survey", "--size", 48, "--steps", len(steps) + 100, "--quiet")
    job.command("amend", "--", *command)
    job.run(2, threads=3)
    assert job.digest() == digest_alone(command, BELLOWS_TILE="8")
    assert len(job.events.all("resize_commit")) >= 2


def test_max_nodes_cuts_more_tiles_and_a_solo_run_can_match_them(job):
    command = program("heat", 256, 20)
    assert "--max-nodes" in job.refused("create", "--", *command, nodes=3, max_nodes=2)
    job.run(2, command, max_nodes=40)
    assert job.digest() == digest_alone(command, BELLOWS_MAX_NODES="40") != digest_alone(command)
    assert len(job.layout()["owners"]) >= 16 * 40


def test_a_tile_that_bounds_the_superstep_is_named(job):
    job.run(3, program("survey", "--steps", 10**6, "--quiet", "--slow-corner", 100_000))
    status = job.wait_status(lambda status: status["bottleneck"], "the costly tile to be named")
    assert status["bottleneck"]["tile"] == 0 and status["bottleneck"]["useful_threads"] < 3
    assert "more nodes gain nothing" in job.events.wait("warning")["why"]
    assert "tile 0 takes" in job.command("status")
