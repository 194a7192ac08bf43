"""Common slips in a program. None may end as a success with wrong numbers."""

import os
import subprocess
from pathlib import Path

import pytest
from harness import program, wait_until


def start(job, slip, steps=10**6, **options):
    job.start("abc", program("slipper", slip, steps), tile="16,16", no_balancing=True, **options)


def has_protection_keys():
    return " ospke " in Path("/proc/cpuinfo").read_text()


def ending(job):
    wait_until(lambda: job.events.all("finished") or job.events.all("failed"), "the job to end")
    return (job.events.all("finished") + job.events.all("failed"))[0]


def expect_stop(job, *words):
    end = ending(job)
    assert end["event"] == "failed", end
    assert all(word in end["why"] for word in (*words, "in doubt")), end["why"]
    assert not job.events.all("sick") and not job.events.all("set_aside")
    assert all(node.wait() != 0 for node in job.nodes.values())
    assert "in doubt" in job.refused("run", nodes=1)


def test_a_slip_that_is_caught_late_stops_the_job_with_its_save_and_blames_no_node(job):
    start(job, "deep", save_every=5)
    expect_stop(job, "'kind' outside its declared halo")
    assert not job.events.all("lost")
    assert job.events.all("checkpoint")[-1]["step"] >= job.events.all("saved")[-1]["step"] > 0


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_write_to_a_field_that_never_changes_does_not_spoil_the_save(job, nodes):
    job.run(nodes, program("slipper", "rare-write", 10**6), tile="16,16", save_every=20)
    expect_stop(job, "writes what it only reads")
    assert 0 < job.events.all("checkpoint")[-1]["step"] < 107  # In which it writes.
    assert not job.events.all("warning", why=lambda why: "cannot be written" in why)


def test_a_slip_that_is_caught_in_a_shadow_stops_the_job(job):
    start(job, "corner-on-newcomer")
    job.events.wait("step")
    job.node("d", env={"SLIPPER_NEWCOMER": "1"})
    expect_stop(job, "'u'", "declared halo")


@pytest.mark.parametrize(
    "slip, complaint",
    [
        ("rare-corner", "corner of 'u'"),
        ("rare-write", "writes what it only reads"),
        ("rare-halo-write", "only reads, in the halo"),
        ("random", "impure"),
        ("source-in-every-box", "take any_box() off"),
    ],
)
def test_a_slip_stops_an_undisturbed_job(job, slip, complaint):
    start(job, slip, 200, save_every=20)
    expect_stop(job, complaint)


@pytest.mark.skipif(not has_protection_keys(), reason="the processor has no protection keys")
def test_a_write_to_an_input_between_two_changes_stops_the_job(job):
    start(job, "rare-write-between-changes", 120)
    expect_stop(job, "superstep 107", "it wrote to 'kind', which its phase only reads")


def test_a_write_that_changes_no_input_does_no_harm(job, reference):
    start(job, "write-back", 120)
    assert ending(job).get("digest") == reference(program("slipper", "none", 120), tile="16,16")


@pytest.mark.parametrize("slip", ["label", "trapped"])
def test_a_corner_that_can_hold_no_nan_has_its_true_cell(job, reference, slip):
    start(job, f"rare-{slip}", 120)
    declared = program("slipper", f"declared-{slip}", 120)
    assert ending(job).get("digest") == reference(declared, tile="16,16")


@pytest.mark.parametrize(
    "slip, variable", [("rate", "'rate'"), ("own-count", "main()"), ("own-rare-count", "main()")]
)
def test_a_loop_that_keeps_a_variable_stops_an_undisturbed_job(job, slip, variable):
    command = program("slipper", slip, 190)
    said = job.attempt("run", "--", *command, nodes=1, tile="16,16")
    assert said.returncode == 1 and variable in said.stderr and "after run()" in said.stderr


def test_a_count_that_nothing_watches_stops_the_job_once_another_node_runs_the_loop(job):
    start(job, "unseen-count", 1500, unchecked="loop")
    job.events.wait("step")
    job.release(job.status()["coordinator"], wait=False)
    end = ending(job)
    if end["event"] == "finished":  # The job may have outrun the release.
        assert end["step"] == 1500
    else:
        assert "the loop" in end["why"] and "in doubt" in end["why"]


@pytest.mark.parametrize("slip", ["rate", "rate-set-once", "own-count"])
def test_check_mode_finds_state_that_the_loop_keeps(slip):
    environment = {**os.environ, "BELLOWS_CHECK": "1", "BELLOWS_TILE": "32,32"}
    command = program("slipper", slip, 61)
    alone = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert alone.returncode == 1 and "keep state in the globals" in alone.stderr


@pytest.mark.parametrize(
    "slip",
    [
        "rare-static",
        "rare-random",
        "rare-noise",
        "rare-halo-write",
    ],
)
def test_a_slip_that_no_sample_meets_stops_the_run(slip):
    environment = {**os.environ, "BELLOWS_TILE": "16,16"}
    command = program("slipper", slip, 120)
    checked = subprocess.run(
        command, env={**environment, "BELLOWS_CHECK": "1"}, capture_output=True
    )
    assert checked.returncode == 1 and b"superstep 107" in checked.stderr
    alone = subprocess.run(command, env=environment, capture_output=True, text=True)
    if alone.returncode == 0:
        pytest.fail(f"it finished, with {alone.stdout}")
    assert ("'calls'" if slip == "rare-static" else "in doubt") in alone.stderr


def test_a_fortran_kernel_that_seldom_draws_a_random_number_stops_the_run():
    alone = subprocess.run(program("gambler"), capture_output=True, text=True)
    assert alone.returncode == 1 and "in doubt" in alone.stderr
