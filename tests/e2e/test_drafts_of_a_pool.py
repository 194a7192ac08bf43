"""A draft is handed in when it is closed, and once, whichever thread writes it and whenever."""

import pytest
from harness import program
from harness.workloads import ENDLESS
from test_door import home, suspend  # noqa: F401
from test_watched_drafts import alone, crash_a_worker, log_of, wait_for_lines

SUPERSTEPS = 200  # Of an iteration of `either`.


def assert_each_once(lines):
    """The last iteration's may be in the making."""
    numbers = sorted(map(int, lines))
    assert len(set(numbers)) == len(numbers), numbers
    whole = range(numbers[-1] // 10 * 10)
    assert numbers[: len(whole)] == list(whole)


def test_a_pools_draft_is_handed_in_at_the_next_superstep(home):  # noqa: F811
    assert alone("pooled", 2).returncode == 0
    assert (home / "files/log").read_text() == "helper\nloop\n" * 2


def test_a_helper_may_make_its_file_before_it_opens_it_to_write(home):  # noqa: F811
    assert alone("twice", 2).returncode == 0
    assert (home / "files/log").read_text() == "helper\n" * 2


def test_a_helper_may_set_the_mode_of_what_is_handed_in_but_not_write_it(home):  # noqa: F811
    assert alone("mode", 2).returncode == 0
    assert (home / "files/log").read_text() == "helper\n" * 2
    assert "a new path each time" in alone("reopened", 1).stderr


@pytest.mark.parametrize("has_helper_first", [False, True])
def test_a_replay_may_give_the_work_to_the_other_thread(job, home, has_helper_first):  # noqa: F811
    flag = home / "helper.flag"
    if has_helper_first:
        flag.touch()
    job.run(1, program("swallower", "either", ENDLESS), unchecked="helper.flag")
    wait_for_lines(job, 1)
    suspend(job)
    flag.unlink() if has_helper_first else flag.touch()
    job.run(1)
    wait_for_lines(job, 2)
    suspend(job)
    iterations = (job.status()["checkpoint_step"] - 1) // SUPERSTEPS + 1
    assert log_of(job) == [str(nth) for nth in range(iterations)]


def test_helpers_of_any_pace_through_crashes_a_handover_and_an_amendment(job):
    racing = program("swallower", "racing", ENDLESS)
    job.run(5, racing, save_every=7)
    wait_for_lines(job, 30)
    job.release(job.wait_steady(5)["coordinator"])
    for nodes in 4, 3:
        wait_for_lines(job, 30)
        crash_a_worker(job, nodes)
    wait_for_lines(job, 30)
    assert not job.events.all("superseded") and not job.events.all("fault")
    suspend(job)
    job.command("amend", "--", *racing)
    job.run(2)
    wait_for_lines(job, 30)
    suspend(job)
    assert job.events.all("draft_waits")
    assert_each_once(log_of(job))
