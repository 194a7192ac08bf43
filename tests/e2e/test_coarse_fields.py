"""Coarse fields, gathers and long iterations in real jobs."""

import subprocess

import pytest
from harness import program
from harness.known import still_open

PUBLISHED_NORMS = {"S": 0.5307707005734e-04, "W": 0.6467329375339e-05}


def alone(command):
    """Its lines, and then its digest."""
    *lines, last = subprocess.check_output(command, text=True).splitlines()
    return lines, last.split()[-1]


def outcome_of(job):
    digest = job.digest()
    return [event["text"] for event in job.events.all("output")], digest


def wait_for_a_new_save(job):
    step = job.status()["step"]
    job.events.wait("saved", step=lambda saved: saved > step)


@pytest.mark.parametrize("size", [pytest.param("S", marks=pytest.mark.sanitize), "W"])
def test_multigrid_gives_the_published_norm(job, size):
    job.run(3, program("multigrid", "--class", size))
    (line,), _ = outcome_of(job)
    assert float(line.removeprefix("norm ")) == pytest.approx(PUBLISHED_NORMS[size], 1e-11, 0)


def test_multigrid_passes_check_mode(monkeypatch):
    plain = alone(program("multigrid", "--cycles", 1))
    monkeypatch.setenv("BELLOWS_CHECK", "1")
    assert alone(program("multigrid", "--cycles", 1)) == plain


def test_random_programs_with_coarse_fields_compute_what_whole_arrays_do():
    for seed in range(2 * 10**6, 2 * 10**6 + 12):
        command = program("medley", seed, 3)
        plain = subprocess.check_output([*command, "plain"], text=True).splitlines()
        assert alone(command)[0] == plain, seed


def test_multigrid_is_exact_through_a_grow_a_crash_a_release_and_an_amendment(job):
    job.start(["a", "b"], program("multigrid", "--cycles", 10**9), save_every=7)
    job.events.wait("saved")
    for name in "cd":
        job.node(name)
    job.wait_steady(4)
    wait_for_a_new_save(job)
    job.nodes[job.status()["coordinator"]].kill()
    job.events.wait("rollback")
    job.release(job.wait_steady(3)["coordinator"])
    job.command("suspend")
    command = program("multigrid", "--cycles", job.status()["checkpoint_step"] // 11 + 3)
    job.command("amend", "--", *command)
    job.run(2)
    assert outcome_of(job) == alone(command)


def test_an_iteration_of_many_megabytes_lasts_through_new_coordinators(job):
    """The pace keeps the job far within the 5,000 rounds that it could have."""
    job.start(["a", "b", "c", "d"], program("tallier", 5000, 1024, 10), save_every=20)
    job.events.wait("output", text=lambda text: text.startswith("200 "))
    job.release(job.status()["coordinator"])
    wait_for_a_new_save(job)
    job.nodes[job.wait_steady(3)["coordinator"]].kill()
    assert job.events.wait("rollback")["source"] == "memory"
    wait_for_a_new_save(job)
    job.command("suspend")
    command = program("tallier", max(job.status()["checkpoint_step"] + 100, 700), 1024)
    job.command("amend", "--", *command, unchecked="iteration")
    job.run(2)
    assert outcome_of(job) == alone(command)
    assert not job.events.all("sick")


def test_a_million_numbers_can_be_reduced_at_once(job):
    command = program("tallier", 3, 10**6)
    job.run(2, command, save_every=1)
    assert outcome_of(job) == alone(command)


def test_an_iteration_that_outgrows_the_limit_blames_no_node(job):
    job.start(["a", "b", "c"], program("tallier", 10, 10**6))
    assert "let the body return more often" in job.events.wait("failed")["why"]
    assert not job.events.all("sick") and not job.events.all("lost")


@still_open("an-iteration-can-outgrow-its-record.md")
def test_an_iteration_may_have_over_44_mib_of_results():
    ran = subprocess.run(program("tallier", 6, 10**6), capture_output=True, text=True)
    if "let the body return more often" in ran.stderr:
        pytest.fail(ran.stderr)
    assert ran.returncode == 0, ran.stderr
