"""Mistakes that would give a wrong answer, or lose some of it, and say nothing."""

import subprocess

import pytest
from harness import program


def test_undeclared_corners_stop_an_ordinary_run(job):
    command = program("survey", "--size", 128, "--steps", 50, "--corners-from", 50)
    run = job.run(3, command)
    assert run.wait() == 1
    alone = subprocess.run(command, capture_output=True, text=True)
    for complaint in (run.stderr, alone.stderr):
        assert "'skew'" in complaint and "'u'" in complaint and ".corners = true" in complaint
    assert not job.events.all("finished")


@pytest.mark.parametrize("kind", ["reduction", "list", "output"])
def test_a_shadow_that_differs_in_any_result_aborts_the_resize(job, kind):
    job.start(["a", "b"], program("survey", "--steps", 10**6, "--nap", 1000), no_balancing=True)
    job.events.wait("step")
    job.node("odd", env={"SURVEY_ODD": kind})
    assert "differs from its owner's" in job.events.wait("resize_abort")["why"]
    job.events.wait("step", after=job.events.mark(), nodes=2)
    assert not job.events.all("resize_commit")


def test_results_of_a_node_that_is_outvoted_are_neither_resumed_nor_exported_in_silence(job):
    job.create(3, program("survey", "--steps", 10**6, "--nap", 500), no_balancing=True)
    job.ledger()
    job.node("a"), job.node("b"), job.node("odd", env={"SURVEY_ODD": "list"})
    assert "node odd " in job.events.wait("failed")["why"]
    assert "in doubt" in job.refused("run", nodes=1)
    assert "in doubt" in job.attempt("export", job.folder / "out.h5").stderr


def test_no_line_is_dropped_from_14400_receivers_when_the_coordinator_leaves(job):
    command = program("survey", "--size", 120, "--steps", 12, "--receivers", "--nap", 8000)
    job.run(3, command)
    job.events.wait("step")
    coordinator = job.status()["coordinator"]
    job.release(coordinator)
    job.digest()
    assert len(job.events.all("coordinator")) == 2
    alone = subprocess.run(command[:-2], capture_output=True, text=True, check=True)
    lines = [event["text"] for event in job.events.all("output")]
    assert len(lines) == 12 * 14401 and lines == alone.stdout.splitlines()[:-1]


def test_programs_of_every_shape_compute_what_whole_arrays_do():
    """medleys.py does the same on real nodes, under faults."""
    for seed in range(20):
        command = program("medley", seed, 2)
        tiled = subprocess.check_output(command, text=True).splitlines()[:-1]
        assert tiled == subprocess.check_output([*command, "plain"], text=True).splitlines(), seed
