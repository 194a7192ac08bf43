"""Amendments of a finished job whose last iteration the new program runs otherwise."""

import pytest
from harness import program
from harness.known import still_open

OPEN = still_open("amend-skipped-the-rest-of-an-iteration.md")


def finish(job, *args):
    assert job.run(1, program("marcher", *args)).wait() == 0


def amend_and_finish(job, *args):
    """False if it is refused, which loses nothing."""
    if job.attempt("amend", "--", *program("marcher", *args)).returncode != 0:
        return False
    assert job.run(1).wait() == 0
    return True


def lines(job):
    return [event["text"] for event in job.events.all("output")]


@pytest.mark.parametrize("end", [3, 2.5], ids=["control", "clipped"])
def test_a_clipped_last_step_costs_an_extended_job_no_line_and_no_count(job, end):
    finish(job, "clipped", end)
    if amend_and_finish(job, "clipped", end + 3):
        if lines(job)[-1] != "rows 5" or "row 3" not in lines(job):
            pytest.fail(f"six time steps, of which the third left no row: {lines(job)}")


@pytest.mark.parametrize("dt", [1, pytest.param(0.5, marks=OPEN)], ids=["control", "shorter"])
def test_a_shorter_time_step_with_the_same_end_adds_no_iteration(job, dt):
    finish(job, "bottom", 3, 1)
    if amend_and_finish(job, "bottom", 3, dt) and lines(job)[-1] != "time 3.000000":
        pytest.fail(f"the job went on beyond its end: {lines(job)}")


@pytest.mark.parametrize(
    "way, is_refused", [("clipped-movie", False), ("clipped-late-movie", True)]
)
def test_nor_a_frame(job, way, is_refused):
    finish(job, way, 2.5)
    assert amend_and_finish(job, way, 5.5) != is_refused


def test_a_final_snapshot_does_not_stand_in_for_a_frame(job):
    finish(job, "frames", 3)
    if amend_and_finish(job, "frames", 6):
        frames = sorted(file.name for file in job.path.glob("snapshots/frame/*.h5"))
        if len(frames) != 5:
            pytest.fail(f"a frame is missing: {frames}")


@OPEN
def test_a_final_snapshot_ahead_of_the_report_does_not_prevent_an_extension(job):
    finish(job, "dump", 3)
    result = job.attempt("amend", "--", *program("marcher", "dump", 6))
    if result.returncode != 0:
        pytest.fail(f"nothing would be left out, but: {result.stderr}")
