"""Amendments of a finished job whose last iteration the new program runs otherwise."""

import pytest
from harness import program


def finish(job, *args):
    assert job.run(1, program("marcher", *args)).wait() == 0


def amend_and_finish(job, *args, word=None):
    """With a `word`, the amendment must be refused without it."""
    command = ("--", *program("marcher", *args))
    if word:
        assert f"--unchecked {word}" in job.refused("amend", *command)
    job.command("amend", *command, unchecked=word)
    assert job.run(1).wait() == 0


def lines(job):
    return [event["text"] for event in job.events.all("output")]


def test_a_count_after_the_test_for_the_end_is_not_lost(job):
    finish(job, "clipped", 3)
    amend_and_finish(job, "clipped", 6, word="new-globals")
    assert lines(job)[-1] == "rows 5" and "row 3" in lines(job)


@pytest.mark.parametrize("way", ["clipped", "clipped-late-movie"])
def test_nor_is_what_a_clipped_last_step_left_out(job, way):
    finish(job, way, 2.5)
    for word in None, "new-globals":
        line = job.refused("amend", "--", *program("marcher", way, 5.5), unchecked=word)
        assert "last iteration with other globals" in line


def test_a_clipped_last_step_is_followed_by_whole_ones_on_request(job):
    finish(job, "clipped-movie", 2.5)
    amend_and_finish(job, "clipped-movie", 5.5, word="old-globals")
    assert lines(job) == [f"row {row}" for row in range(1, 7)]
    assert len(list(job.path.glob("snapshots/*.h5"))) == 6


def test_a_shorter_time_step_with_the_same_end_adds_no_iteration(job):
    finish(job, "bottom", 3, 1)
    assert "other globals" in job.refused("amend", "--", *program("marcher", "bottom", 3, 0.5))
    amend_and_finish(job, "bottom", 3, 1)
    assert lines(job)[-1] == "time 3.000000"


def test_a_final_snapshot_does_not_stand_in_for_a_frame(job):
    finish(job, "frames", 3)
    amend_and_finish(job, "frames", 6)
    assert len(list(job.path.glob("snapshots/frame/*.h5"))) == 5


def test_a_final_snapshot_ahead_of_the_report_does_not_prevent_an_extension(job):
    finish(job, "dump", 3)
    amend_and_finish(job, "dump", 6)
    rows = [f"row {row}" for row in range(1, 7)]
    assert lines(job) == [*rows[:3], "total 3.000000", *rows[3:], "total 6.000000"]
