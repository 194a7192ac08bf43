"""Random programs that declare any_box() give the bits of the same programs without it."""

import os
import random
import signal
import subprocess

import pytest
from harness import program
from harness.workloads import Workload, put_end_near


@pytest.fixture(autouse=True)
def skew_whatever_it_costs(monkeypatch):
    monkeypatch.setenv("BELLOWS_SKEW", "on")


def tile_of(seed):
    return f"{8 + seed * 7 % 20},{6 + seed * 11 % 30},{6 + seed * 13 % 23}"


def alone(command, seed, **variables):
    """Its lines, of which the last has the digest."""
    environment = {**os.environ, "BELLOWS_TILE": tile_of(seed), **variables}
    return subprocess.check_output(command, env=environment, text=True).splitlines()


def assert_as_on_whole_tiles(job, command, seed):
    digest = job.digest()
    said = [event["text"] for event in job.events.all("output")]
    assert [*said, f"digest {digest}"] == alone((*command, "whole"), seed)
    assert not job.events.all("sick") + job.events.all("set_aside")


@pytest.mark.parametrize("first", [0, 20, 40])
def test_in_one_process_and_in_check_mode(first):
    for seed in range(first, first + 20):
        command = program("lottery", seed, 3)
        assert alone(command, seed, BELLOWS_CHECK="1") == alone((*command, "whole"), seed), seed


@pytest.mark.parametrize("seed", [pytest.param(1, marks=pytest.mark.sanitize), *range(2, 13)])
def test_at_rest(job, seed):
    command = program("lottery", seed, 200)
    job.run(1 + seed % 3, command, threads=1 + seed % 4, tile=tile_of(seed))
    assert_as_on_whole_tiles(job, command, seed)


@pytest.mark.parametrize("seed", [13, 15, 16, 17])
def test_through_a_grow_a_crash_and_a_shrink(job, seed):
    workload = Workload(f"lottery {seed} {{steps}}")
    job.run(2, workload.command(), threads=2, tile=tile_of(seed), save_every=20)
    job.events.wait("step")
    job.add(2)
    job.wait_steady(4)
    job.events.wait("saved", after=job.events.mark())
    os.kill(random.Random(seed).choice(job.status()["nodes"])["pid"], signal.SIGKILL)
    job.events.wait("rollback")
    job.wait_steady(3)
    job.release(any=1)
    job.wait_steady(2)
    command = put_end_near(job, workload)
    job.run(2)
    assert_as_on_whole_tiles(job, command, seed)


def test_receivers_in_fortran(job):
    job.run(2, program("listener"), threads=2, tile="20,12")
    job.digest()
    assert [event["text"] for event in job.events.all("output")] == ["heard"] * 2


def test_amend_adds_the_declaration_and_takes_it_away(job):
    seed = 2
    whole, boxes = (Workload(f"lottery {seed} {{steps}} {word}") for word in ("whole", ""))
    job.run(2, whole.command(), tile=tile_of(seed))
    job.events.wait("step")
    job.command("suspend")
    assert job.runner.wait() == 0
    job.command("amend", "--", *boxes.command())
    mark, step = job.events.mark(), job.status()["checkpoint_step"]
    job.run(2, threads=2)
    job.events.wait("step", after=mark, step=lambda now: now > step + 100)
    command = put_end_near(job, whole)
    job.run(2)
    assert_as_on_whole_tiles(job, command[:-1], seed)
