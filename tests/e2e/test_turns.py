"""No result counts that was computed while a call on another thread had changed shared memory."""

import shutil
import sys
from pathlib import Path

import pytest
from harness import BIN, program
from test_hidden_state import TILE, digest_alone

QUARTER = "16,16"


def assert_is_exact_on_threads(job, command):
    job.run(1, command, threads=4, tile=TILE)
    assert job.digest() == digest_alone(command)
    assert not any(job.events.all(event) for event in ("fault", "sick", "lost"))


@pytest.mark.parametrize("way", ["static", "main", "heap", "stream", "guarded"])
def test_a_change_that_is_put_back_reaches_no_other_call(job, way):
    assert_is_exact_on_threads(job, program("borrower", way, 30))


def vouch_for_counters(job, command):
    options = ["--unchecked", "calls"] if "counter" in command else []
    job.command("create", *options, "--", *command, nodes=1, tile=QUARTER)


@pytest.mark.parametrize("beside", ["mutex", "owner", "counter", "busy"])
def test_nor_does_a_brief_one_beside_what_calls_may_change(job, beside):
    vouch_for_counters(job, program("borrower", "brief", 2, beside))
    job.run(1, threads=4)
    assert job.digest() == digest_alone(program("borrower", "brief", 2), BELLOWS_TILE=QUARTER)


@pytest.mark.parametrize("beside", ["mutex", "owner", "counter"])
def test_calls_that_change_only_such_things_run_side_by_side(job, beside):
    vouch_for_counters(job, program("borrower", "meet", 7, beside))
    job.run(1, threads=4)
    assert job.digest()


@pytest.mark.parametrize("way, words", [("system", "answer"), ("timer", "")])
def test_what_cannot_take_a_fault_finds_its_page_open(way, words):
    assert digest_alone(program("borrower", way, 3), BELLOWS_UNCHECKED=words)


def test_a_mutex_guards_one_on_a_page_that_stays_open(job):
    assert_is_exact_on_threads(job, program("borrower", "guarded", 30, "open"))


@pytest.fixture
def script(tmp_path, monkeypatch):
    (tmp_path / "home").mkdir()
    monkeypatch.setenv("PYTHONPATH", str(BIN.parent / "python"))
    source = Path(__file__).parents[1] / "programs/borrower.py"
    return [sys.executable, shutil.copy(source, tmp_path / "home")]


@pytest.mark.parametrize("way", ["global", "attribute", "field", "alias", "method", "cell"])
def test_a_brief_change_to_a_python_object_reaches_no_other_call(job, script, way):
    job.run(1, [*script, way], threads=4, tile=QUARTER)
    assert job.digest() == digest_alone([*script, way], BELLOWS_TILE=QUARTER)


def test_python_kernels_that_can_change_nothing_run_side_by_side(job, script):
    options = "--unchecked", "timers", "--unchecked", "has_met"
    job.command("create", *options, "--", *script, "meet", nodes=1, tile=QUARTER)
    job.run(1, threads=4)
    assert job.digest()


def test_a_call_that_spins_for_the_writers_lock_stands_aside(job):
    assert_is_exact_on_threads(job, program("borrower", "spin", 3))


def test_a_critical_section_guards_one_as_a_mutex_does(job):
    assert_is_exact_on_threads(job, program("borrower-omp", "static", 30, "open"))


def test_kernels_do_not_share_the_length_of_a_text_in_fortran(job, tmp_path, monkeypatch):
    monkeypatch.setenv("GCOV_PREFIX", str(tmp_path))
    assert_is_exact_on_threads(job, program("borrower-fortran"))


def test_one_on_the_open_page_of_a_mutex_that_does_not_guard_it_is_refused(job):
    job.run(1, program("borrower", "unseen", 10**9, "open"), threads=4, tile=TILE)
    why = job.events.wait("failed")["why"]
    assert "'shared' while a call on another thread could read it" in why


def test_a_program_may_close_hdf5_beside_snapshots(job):
    command = program("borrower-hdf5", "static", 100)
    job.run(1, command, threads=2, tile=TILE)
    assert job.runner.wait() == 0
    assert len(job.events.all("snapshot")) == 100
    assert not any(job.events.all(event) for event in ("fault", "sick", "lost", "warning"))
