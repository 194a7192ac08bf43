"""Mistakes of programs that the checks miss, and one that they see in vain."""

import shutil
import sys

import pytest
from harness import BIN, Job, program
from harness.known import still_open
from test_hidden_state import STEPS, TILE, alone, digest_alone
from test_loop_state import PROGRAMS

# Checks that sample may be lucky once.
TRIES = 3


def fail_if_wrong(tmp_path, has_wrong_answer):
    for nth in range(TRIES):
        (folder := tmp_path / str(nth)).mkdir()
        with Job(folder) as job:
            if has_wrong_answer(job):
                pytest.fail("it finished with a wrong answer")


def fail_if_a_resume_loses_state(tmp_path, first_part, whole):
    def has_wrong_answer(job):
        job.run(2, first_part, tile=TILE)
        if job.runner.wait() != 0:
            return False
        job.command("amend", "--", *whole)
        job.run(2)
        right = digest_alone(whole, BELLOWS_UNCHECKED="statics")
        return job.runner.wait() == 0 and job.events.all("finished")[-1]["digest"] != right

    fail_if_wrong(tmp_path, has_wrong_answer)


@still_open("a-kernels-state-can-be-missed.md")
@pytest.mark.parametrize("way", ["flag-on-heap", "many-flags"])
def test_a_kernels_state_is_not_lost(tmp_path, way):
    parts = (program("relay", way, 107, steps) for steps in (50, STEPS))
    fail_if_a_resume_loses_state(tmp_path, *parts)


@still_open("a-kernels-state-can-be-missed.md")
def test_nor_is_that_in_a_result_which_python_has_cached(tmp_path, monkeypatch):
    (home := tmp_path / "home").mkdir()
    monkeypatch.chdir(home)
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    command = [sys.executable, shutil.copy(PROGRAMS / "squirrel.py", home), "nothing"]
    fail_if_a_resume_loses_state(tmp_path, [*command, "10"], command)


@still_open("a-kernel-wrote-a-field-that-it-only-reads.md")
def test_a_stray_write_in_a_single_superstep_stops_a_job(tmp_path):
    def finishes(job):
        job.run(2, program("slipper", "rare-write-between-changes", 120), tile="16,16")
        return job.runner.wait() == 0

    fail_if_wrong(tmp_path, finishes)


@still_open("a-static-timer-stops-a-correct-program.md")
def test_a_static_timer_does_no_harm():
    run = alone(program("squirrel", "static-timer", 100))
    if "it keeps changing 'spent'" in run.stderr:
        pytest.fail("it was stopped")
    assert run.returncode == 0, run.stderr[-300:]
